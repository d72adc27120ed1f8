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

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/wait"
)

// rememberedKey is the mark that holds a room's remembered, in package protocol's
// encoding. It keeps a restart or a takeover from announcing old splits as new.
const rememberedKey = "announced"

type remembered struct {
	Finding
	Announced bool // the webhook has taken it
}

// report is a finding on its way to the Boards and the webhook. Sweeper.mu guards it.
type report struct {
	remembered
	version   uint64 // of its mark
	serial    uint64
	refreshed time.Time
}

// record takes in what a visit found.
func (s *Sweeper) record(ctx context.Context, f Finding) error {
	if s.refresh(f) {
		return nil
	}
	r := &report{remembered: remembered{Finding: f}}
	isNew := false
	if f.Kind != "" {
		mark, err := s.options.Cluster.Mark(ctx, f.Room, rememberedKey, 0)
		if err != nil {
			return err
		}
		var old remembered
		r.version = mark.Version
		if protocol.Decode(mark.Value, &old) == nil && old.sameSplit(f) {
			r.remembered = old
		} else {
			isNew, r.Found = true, time.Now().Truncate(time.Second)
			r.version++
			if err := s.remember(ctx, r.remembered, r.version); err != nil {
				return err
			}
			s.options.Log.Warn("found a split", "room", f.Room, "kind", f.Kind, "event", f.ID, "replica", f.Replica)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew {
		s.status.NewSplits++
	}
	s.reports[f.Room] = r
	s.publish(r)
	signal(s.unannounced)
	return nil
}

// refresh reports whether f is no news.
func (s *Sweeper) refresh(f Finding) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.reports[f.Room]
	if r == nil {
		return f.Kind == ""
	}
	if r.sameSplit(f) && f.Kind != "" && time.Since(r.refreshed) > refreshEvery/2 {
		s.publish(r)
	}
	return r.sameSplit(f)
}

func (s *Sweeper) publish(r *report) {
	s.serial++
	r.serial, r.refreshed = s.serial, time.Now()
}

func (s *Sweeper) remember(ctx context.Context, r remembered, version uint64) error {
	return s.options.Cluster.PutMarks(ctx, r.Room, []source.Mark{{Key: rememberedKey, Version: version, Value: protocol.Encode(r)}})
}

// findingsSince returns the news for one node, and the serial that it brings the node up to.
func (s *Sweeper) findingsSince(serial uint64, m *cluster.Map, node string) (news []Finding, _ uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if serial == s.serial {
		return nil, serial
	}
	for room, r := range s.reports {
		if r.serial > serial && m.IsHome(cluster.PartitionOf(room), node) {
			news = append(news, r.Finding)
		}
	}
	return news, s.serial
}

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

// WebhookVariable holds the webhook's URL in the environment, which keeps a secret out of the list of processes.
const WebhookVariable = "SPLITPOINT_WEBHOOK"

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
