package sweep

import (
	"bytes"
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// errTooLarge says that a smaller post may be taken.
var errTooLarge = errors.New("the post may be too large")

// Receiver takes one post.
type Receiver func(context.Context, []Finding) error

// Delivery says where incidents are posted, and how.
type Delivery struct {
	// Receivers are the instances of one service. An incident is posted to all, and retried until one has taken it.
	Receivers []Receiver
	// Groups has a post hold findings that share a Group, and not one at a time.
	Groups bool
	// Repeats has each receiver told again while the incident's alert fires. Without it, one is
	// told again only if a sweeper dies between a post and noting it on the nodes.
	Repeats bool

	digest string
	hooks  []*hook // of Receivers, if they are URLs
}

func (d Delivery) enabled() bool { return len(d.Receivers) > 0 }

// Webhook returns a Delivery that sends JSON in a form to some http or https URLs.
func Webhook(targets []string, header http.Header, form Form) (Delivery, error) {
	d := Delivery{Groups: form.Groups, Repeats: form.Repeats}
	for _, target := range targets {
		u, err := url.Parse(target)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return Delivery{}, errors.New("the webhook must be an http or https URL")
		}
		h := newHook(http.DefaultTransport.(*http.Transport).Clone(), u, header, form)
		d.Receivers, d.hooks = append(d.Receivers, h.receive), append(d.hooks, h)
	}
	d.digest = digestOfHooks(d.hooks)
	return d, nil
}

// digestOfHooks tells one webhook from another. Readers can see it, and its parts are often secrets, so it is slow to work out, and too short to confirm a guess.
func digestOfHooks(hooks []*hook) string {
	var parts []string
	for _, h := range hooks {
		parts = append(parts, fmt.Sprintf("%q %q %q", h.target, h.header, h.form.source))
	}
	if slices.Sort(parts); parts == nil {
		return ""
	}
	const rounds, size = 200_000, 4
	sum, _ := pbkdf2.Key(sha256.New, strings.Join(parts, " "), []byte("splitpoint webhook"), rounds, size) // with none, no other prefix's posts count
	return hex.EncodeToString(sum)
}

// hook is one URL of a webhook.
type hook struct {
	client *http.Client
	target *url.URL
	header http.Header
	form   Form
}

func newHook(transport *http.Transport, target *url.URL, header http.Header, form Form) *hook {
	transport.MaxIdleConnsPerHost = postsAtOnce
	// Over HTTP/2 a call that times out leaves its connection in use, so only pings show that one is dead.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: callTimeout / 2, PingTimeout: callTimeout / 2}
	// Following a redirect would turn the POST into a GET, which passes for success, or send names to another host.
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &hook{client, target, header, form}
}

func (h *hook) receive(ctx context.Context, findings []Finding) error {
	value, err := h.form.body(findings, h.form.Pointers)
	if err != nil {
		return err
	}
	return h.post(ctx, value)
}

func (h *hook) post(ctx context.Context, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return h.call(ctx, http.MethodPost, h.target, body, func(*http.Response) error { return nil })
}

// call has read take a 2xx answer.
func (h *hook) call(ctx context.Context, method string, target *url.URL, body []byte, read func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	maps.Copy(request.Header, h.header)
	response, err := h.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL, which is often a secret
	}
	defer response.Body.Close()
	if err = failureOf(response); err == nil {
		err = read(response)
	}
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	return err
}

// failureOf takes any refusal to be about the post's size, unless it is about the caller, the address or the pace.
// Chat and paging services answer an overlong field with 400 or 422, and some proxies with 403.
func failureOf(response *http.Response) error {
	const advice = "check the webhook's URL, format and headers"
	switch code := response.StatusCode; {
	case code/100 == 2:
		return nil
	case code/100 != 4, code == http.StatusTooManyRequests:
		return fmt.Errorf("it answered %s", response.Status)
	case code == http.StatusUnauthorized, code == http.StatusNotFound, code == http.StatusMethodNotAllowed:
		return fmt.Errorf("it answered %s: %s", response.Status, advice)
	}
	return fmt.Errorf("it answered %s: %w, or else %s", response.Status, errTooLarge, advice)
}
