package serve

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

const token, nearby, proxy, stranger = "sixteen-letters!", "127.0.0.1:5", "192.0.2.7:5", "192.0.2.8:5"

// knock hands a request straight to a server behind a proxy, with no network.
func knock(r *http.Request, from string) *httptest.ResponseRecorder {
	s := New(Options{
		Access:  Access{Token: token, Proxies: []netip.Prefix{Must(ParseProxy("192.0.2.7"))}, IdentityHeader: "X-User", PublicURL: Must(url.Parse("https://splits.test/sp/"))},
		Timeout: time.Minute, AtOnce: 1, Log: slog.New(slog.DiscardHandler),
	})
	r.RemoteAddr = from
	response := httptest.NewRecorder()
	s.ServeHTTP(response, r)
	return response
}

func TestWhoIsLetIn(t *testing.T) {
	bearer := http.Header{"Authorization": {"Bearer " + token}}
	for name, c := range map[string]struct {
		from, host string
		header     http.Header
		want       int
	}{
		"the token":                      {nearby, "", bearer, 200},
		"the token, through a tunnel":    {"[::1]:5", "[::1]:9", bearer, 200},
		"the token, through the proxy":   {proxy, "splits.test", bearer, 200},
		"the token, past the proxy":      {stranger, "splits.test", bearer, 403},
		"the token, by another name":     {nearby, "localhost.other.test", bearer, 403},
		"the token, by another address":  {nearby, "192.0.2.9", bearer, 403},
		"nothing":                        {nearby, "", http.Header{}, 401},
		"nothing, through the proxy":     {proxy, "splits.test", http.Header{}, 401},
		"a wrong token":                  {nearby, "", http.Header{"Authorization": {"Bearer " + token + "x"}}, 401},
		"a wrong cookie":                 {nearby, "", http.Header{"Cookie": {(&Access{Token: token}).cookie(0).Name + "=x"}}, 401},
		"an identity from the proxy":     {proxy, "splits.test", http.Header{"X-User": {"kim"}}, 200},
		"an empty one":                   {proxy, "splits.test", http.Header{"X-User": {""}}, 401},
		"two":                            {proxy, "splits.test", http.Header{"X-User": {"lee", "kim"}}, 401},
		"an identity from somebody else": {nearby, "", http.Header{"X-User": {"kim"}, "X-Forwarded-For": {"192.0.2.7"}}, 401},
	} {
		r := httptest.NewRequest(http.MethodGet, "http://"+cmp.Or(c.host, "localhost:7403")+"/ask", nil)
		r.Header = c.header
		Equal(t, name, knock(r, c.from).Code, c.want)
	}
}

func TestSigningInLeadsBackToThePageWithoutTheToken(t *testing.T) {
	const page = "http://localhost/ask?hash=a"
	for given, want := range map[string]int{token: http.StatusSeeOther, "wrong": http.StatusUnauthorized, "": http.StatusUnauthorized} {
		typed := httptest.NewRequest(http.MethodPost, page, strings.NewReader("token="+given))
		typed.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		for _, r := range []*http.Request{httptest.NewRequest(http.MethodGet, page+"&token="+given, nil), typed} {
			response := knock(r, nearby)
			Equal(t, "the status", response.Code, want)
			if given != token {
				Equal(t, "a stranger's cookie", response.Header().Get("Set-Cookie"), "")
				continue
			}
			cookie := Must(http.ParseSetCookie(response.Header().Get("Set-Cookie")))
			Equal(t, "where it leads", response.Header().Get("Location"), "./ask?hash=a")
			Equal(t, "the cookie is kept from scripts and from plain HTTP", cookie.HttpOnly && cookie.Secure, true)
			for method, want := range map[string]int{http.MethodGet: http.StatusOK, http.MethodPost: http.StatusSeeOther, http.MethodPut: http.StatusMethodNotAllowed} {
				again := httptest.NewRequest(method, page, strings.NewReader("token="+given))
				again.Header = typed.Header.Clone()
				again.AddCookie(cookie)
				Equal(t, method+" with the cookie", knock(again, nearby).Code, want)
			}
		}
	}
}

func TestACopyOfACookieExpiresToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signedIn := knock(httptest.NewRequest(http.MethodGet, "http://localhost/ask?token="+token, nil), nearby)
		r := httptest.NewRequest(http.MethodGet, "http://localhost/ask", nil)
		r.AddCookie(Must(http.ParseSetCookie(signedIn.Header().Get("Set-Cookie"))))
		time.Sleep(cookieLife - time.Second)
		Equal(t, "in its last second", knock(r, nearby).Code, http.StatusOK)
		time.Sleep(time.Second)
		Equal(t, "afterwards", knock(r, nearby).Code, http.StatusUnauthorized)
	})
}
