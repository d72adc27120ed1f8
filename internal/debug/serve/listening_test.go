package serve_test

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func written(t *testing.T, content []byte) (path string) {
	path = filepath.Join(t.TempDir(), "file")
	Check(os.WriteFile(path, content, 0o600))
	return path
}

const lastingToken = "sixteen letters!"

func startWithTLS(t *testing.T) *site {
	lender := httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	defer lender.Close()
	certificate := lender.TLS.Certificates[0]
	s := startServe(t, "--local", examples(t), "--token-file", written(t, []byte("\ufeffsixteen letters!\r\n")),
		"--tls-cert", written(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})),
		"--tls-key", written(t, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: Must(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))})))
	s.client = lender.Client()
	return s
}

func TestItServesTLSWithALastingToken(t *testing.T) {
	s := startWithTLS(t)
	Equal(t, "the token that it printed", s.token, "")
	s.get("api/v1/incidents", http.StatusUnauthorized, "needs its token")
	s.token = lastingToken
	Equal(t, "links are secure", strings.HasPrefix(s.incidents("")[0].URL, "https://"), true)
}

func TestItWillNotStartUnsafely(t *testing.T) {
	folder := examples(t)
	for flags, want := range map[string]string{
		"--listen :0":                              "not a loopback address",
		"--listen 0.0.0.0:0":                       "not a loopback address",
		"--identity-header X-User":                 "needs --proxy",
		"--proxy 0.0.0.0/0":                        "holds only proxies",
		"--token-file " + written(t, []byte("\n")): "at least 16 characters",
		"--tls-cert cert.pem":                      "tls-key",
		"--at-once 0":                              "more than zero",
	} {
		if got := command(t, 2, "", append([]string{"serve", "--local", folder}, strings.Fields(flags)...)...); !strings.Contains(got, want) {
			t.Errorf("%s: want %q, got %s", flags, want, got)
		}
	}
}

// startBehindProxy has the proxy add a path, and name each reader kim.
func startBehindProxy(t *testing.T) *site {
	routes := http.NewServeMux()
	proxy := httptest.NewServer(routes)
	t.Cleanup(proxy.Close)
	s := startServe(t, "--local", examples(t), "--proxy", "127.0.0.1", "--identity-header", "x-user", "--log-level", "info", "--public-url", proxy.URL+"/splits")
	behind := Must(url.Parse(s.root))
	routes.Handle("/splits/", http.StripPrefix("/splits", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(behind)
		r.Out.Header.Set("X-User", "kim")
	}}))
	s.root, s.token = proxy.URL+"/splits/", ""
	return s
}

func TestEveryLinkWorksBehindAProxyThatAddsAPathAndAnIdentity(t *testing.T) {
	s := startBehindProxy(t)
	address, isPublic := strings.CutPrefix(s.incidents("")[0].URL, s.root)
	Equal(t, "an incident's URL is the proxy's", isPublic, true)
	Equal(t, "the links lead to it", strings.Contains(s.crawl()[address], "misapplied event a:4"), true)
}
