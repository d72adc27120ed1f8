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

var errTooLarge = errors.New("it answered that the post is too large")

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
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = postsAtOnce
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
		if response.StatusCode == http.StatusRequestEntityTooLarge {
			return errTooLarge
		}
		switch response.StatusCode / 100 {
		case 2:
			return nil
		case 4:
			return fmt.Errorf("it answered %s: check the webhook's URL, format and headers", response.Status)
		}
		return fmt.Errorf("it answered %s", response.Status)
	}, nil
}
