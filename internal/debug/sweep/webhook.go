package sweep

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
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
}

func (d Delivery) enabled() bool { return len(d.Receivers) > 0 }

// Webhook returns a Receiver that sends JSON in a form to an http or https URL.
func Webhook(target string, header http.Header, form Form) (Receiver, error) {
	if u, err := url.Parse(target); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the webhook must be an http or https URL")
	}
	return webhookOver(http.DefaultTransport.(*http.Transport).Clone(), target, header, form), nil
}

func webhookOver(transport *http.Transport, target string, header http.Header, form Form) Receiver {
	transport.MaxIdleConnsPerHost = postsAtOnce
	// Over HTTP/2 a call that times out leaves its connection in use, so only pings show that one is dead.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: callTimeout / 2, PingTimeout: callTimeout / 2}
	// Following a redirect would turn the POST into a GET, which passes for success, or send names to another host.
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return func(ctx context.Context, findings []Finding) error {
		value, err := form.body(findings, form.Pointers)
		if err != nil {
			return err
		}
		body, err := json.Marshal(value)
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		maps.Copy(request.Header, header)
		response, err := client.Do(request)
		if err != nil {
			return errors.Unwrap(err) // without the URL, which is often a secret
		}
		defer response.Body.Close()
		_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
		return failureOf(response)
	}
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
