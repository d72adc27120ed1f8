package serve

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Access says who may ask, and by which way.
type Access struct {
	Token       string
	Certificate *tls.Certificate // optional
	Proxies     []netip.Prefix
	// IdentityHeader, if set, names a header that stands in for the token when one of the Proxies sends it.
	IdentityHeader string
	PublicURL      *url.URL // optional; its path ends in a slash
}

const (
	leastTokenBytes = 16
	cookieLife      = 30 * 24 * time.Hour
	tokenHolder     = "token" // who a caller is that has no identity
)

// Listen opens the address, unless the token or the answers would be open to others there.
func (a *Access) Listen(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	switch {
	case err != nil:
		return nil, err
	case len(a.Token) < leastTokenBytes:
		return nil, fmt.Errorf("the token must have at least %d characters", leastTokenBytes)
	case a.IdentityHeader != "" && len(a.Proxies) == 0:
		return nil, errors.New("--identity-header needs --proxy, since anyone can send a header")
	case !resolved.IP.IsLoopback() && a.Certificate == nil && len(a.Proxies) == 0:
		return nil, fmt.Errorf("%q is not a loopback address: give --tls-cert and --tls-key, or name the proxy in front with --proxy", address)
	}
	return net.ListenTCP("tcp", resolved)
}

// ParseProxy reads an IP address, or a network in CIDR form.
func ParseProxy(text string) (netip.Prefix, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return addr.Unmap().Prefix(addr.Unmap().BitLen())
	}
	network, err := netip.ParsePrefix(text)
	if err != nil || network.Bits() == 0 {
		return netip.Prefix{}, errors.New("want the proxy's IP address, or a network such as 10.0.8.0/24 that holds only proxies")
	}
	return network, nil
}

// Root returns the URL of the first page, for someone who reaches the server at a host and port.
func (a *Access) Root(hostPort string) string {
	if a.PublicURL != nil {
		return a.PublicURL.String()
	}
	return a.OwnRoot(hostPort)
}

// OwnRoot is Root, past any proxy.
func (a *Access) OwnRoot(hostPort string) string {
	if a.Certificate != nil {
		return "https://" + hostPort + "/"
	}
	return "http://" + hostPort + "/"
}

// admit returns who is asking. If it doesn't let them in, it has answered.
func (s *Server) admit(w http.ResponseWriter, r *http.Request) (who string, admitted bool) {
	inTheClear := r.TLS == nil && !peerOf(r).IsLoopback()
	who = s.identify(r)
	switch {
	case inTheClear && !s.isFromProxy(r):
		s.fail(w, r, errPastProxy)
	case !s.isOurHost(r):
		s.fail(w, r, errOtherHost)
	case r.URL.Query().Has("token"):
		s.signIn(w, r, r.URL.Query().Get("token"))
	case r.Method == http.MethodPost: // the form that a stranger is shown, who may have signed in since
		r.Body = http.MaxBytesReader(w, r.Body, 4<<10)
		s.signIn(w, r, strings.TrimSpace(r.PostFormValue("token")))
	case who != "":
		return who, true
	default:
		s.fail(w, r, errNoToken)
	}
	return "", false
}

func peerOf(r *http.Request) netip.Addr {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // the zero address is neither loopback nor a proxy
	return peer.Addr().Unmap()
}

func (a *Access) isFromProxy(r *http.Request) bool {
	return slices.ContainsFunc(a.Proxies, func(proxy netip.Prefix) bool { return proxy.Contains(peerOf(r)) })
}

// isOurHost keeps out the pages of a site whose name has been pointed at this address. Any port will do, as through a tunnel.
func (a *Access) isOurHost(r *http.Request) bool {
	host := (&url.URL{Host: r.Host}).Hostname()
	switch {
	case strings.EqualFold(host, "localhost"):
		return true
	case a.PublicURL != nil && strings.EqualFold(host, a.PublicURL.Hostname()):
		return true
	case a.Certificate != nil && a.Certificate.Leaf.VerifyHostname(host) == nil:
		return true
	}
	ip := net.ParseIP(host)
	local, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return ip.IsLoopback() || isTCP && local.IP.Equal(ip)
}

// identify returns nothing for a stranger.
func (a *Access) identify(r *http.Request) string {
	// Two values would mean that the proxy added its own to one that the caller sent.
	if names := r.Header.Values(a.IdentityHeader); a.isFromProxy(r) && len(names) == 1 && names[0] != "" {
		return names[0]
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") && isSameSecret(token, a.Token) {
		return tokenHolder
	}
	if slices.ContainsFunc(r.Cookies(), a.isLiveCookie) {
		return tokenHolder
	}
	return ""
}

// signIn trades the token for a cookie, and sends the browser on to the same address without it.
func (s *Server) signIn(w http.ResponseWriter, r *http.Request, token string) {
	if !isSameSecret(token, s.Token) {
		s.fail(w, r, errWrongToken)
		return
	}
	_, page := path.Split(r.URL.Path)
	params := r.URL.Query()
	params.Del("token")
	http.SetCookie(w, s.cookie(time.Now().Add(cookieLife).Unix()))
	redirect(w, (&url.URL{Path: "./" + page, RawQuery: params.Encode()}).String())
}

// cookie has a name of its own for each token, since the servers on one host's ports share their cookies.
// It is Lax, so that a link in a chat opens signed in.
func (a *Access) cookie(expiry int64) *http.Cookie {
	signature := hmac.New(sha256.New, []byte(a.Token))
	fmt.Fprint(signature, expiry)
	return &http.Cookie{
		Name: "splitpoint-" + digest("name " + a.Token)[:8], Value: fmt.Sprintf("%d.%x", expiry, signature.Sum(nil)), Path: "/", MaxAge: int(cookieLife.Seconds()),
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(a.Root(""), "https:"),
	}
}

// isLiveCookie goes by the expiry in a cookie's value, since a copy outlives the browser's.
func (a *Access) isLiveCookie(given *http.Cookie) bool {
	text, _, _ := strings.Cut(given.Value, ".")
	expiry, err := strconv.ParseInt(text, 10, 64)
	return err == nil && time.Now().Unix() < expiry && isSameSecret(given.Value, a.cookie(expiry).Value)
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

func isSameSecret(x, y string) bool {
	return subtle.ConstantTimeCompare([]byte(digest(x)), []byte(digest(y))) == 1
}
