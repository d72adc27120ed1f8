package sweep

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"example.com/splitpoint/internal/base/wait"
)

// announce tells the webhook of each split, one at a time.
func (s *Sweeper) announce(ctx context.Context) {
	retry := time.Second
	for {
		failed := false
		for _, r := range s.awaitingWebhook() {
			if failed = !s.announceOne(ctx, r); failed {
				break
			}
			retry = time.Second
		}
		if failed {
			_ = wait.For(ctx, retry)
			retry = min(2*retry, maxRetry)
			signal(s.unannounced)
		}
		select {
		case <-s.unannounced:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// awaitingWebhook is in random order, so a finding that the webhook rejects can't hold the others up for good.
func (s *Sweeper) awaitingWebhook() (waiting []*report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.reports {
		if r.Kind != "" && !r.Announced {
			waiting = append(waiting, r)
		}
	}
	return waiting
}

func (s *Sweeper) announceOne(ctx context.Context, r *report) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := s.options.Webhook(ctx, r.Finding)
	s.mu.Lock()
	if r.Announced = err == nil; err != nil {
		s.status.WebhookFailures++
	}
	current := s.reports[r.Room] == r
	s.mu.Unlock()
	if err != nil {
		s.options.Log.Warn("the webhook failed", "room", r.Room, "error", err)
	} else if current {
		_ = s.remember(ctx, r.remembered, r.version+1) // if it is lost, the next owner announces the split again
	}
	return err == nil
}

// Webhook returns an Options.Webhook that posts each finding as JSON to an http or https URL.
func Webhook(target string) (func(context.Context, Finding) error, error) {
	if u, err := url.Parse(target); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the webhook must be an http or https URL")
	}
	// Following a redirect would turn the POST into a GET, which passes for success, or send names to another host.
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return func(ctx context.Context, f Finding) error {
		body, err := json.Marshal(struct {
			Format int `json:"format"`
			Finding
		}{1, f})
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := client.Do(request)
		if err != nil {
			return errors.Unwrap(err) // without the URL, which is often a secret
		}
		defer response.Body.Close()
		if response.StatusCode/100 != 2 {
			return fmt.Errorf("it answered %s", response.Status)
		}
		return nil
	}, nil
}
