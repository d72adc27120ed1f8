// Package rulebook reads a cluster's expectations, and keeps a sweeper's copy of them fresh.
package rulebook

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/expected"
)

// Expectation is a cluster's rule, for the rooms with some prefix.
type Expectation struct {
	expected.Rule
	Prefix cluster.Prefix `json:"prefix,omitempty"`
	// Ended says that its time is up. It still explains the splits from before then.
	Ended bool `json:"ended"`
}

// InForce returns those of some expectations that haven't been withdrawn.
func InForce(stored protocol.Expectations, now time.Time) []Expectation {
	list := []Expectation{}
	for _, e := range stored {
		if until := time.Unix(e.Until, 0).UTC(); !e.Withdrawn {
			list = append(list, Expectation{expected.Rule{Build: e.Build, Path: e.Path, Until: until}, e.Prefix, now.After(until)})
		}
	}
	return list
}

// Expectations is a sweeper's copy of its cluster's.
type Expectations struct {
	nodes *client.Client

	mu      sync.Mutex
	stored  protocol.Expectations
	inForce []Expectation
	asked   time.Time     // when the last reading began that has ended, however well
	renewed chan struct{} // is closed once the next has
}

// NewExpectations returns a copy that is empty until it Follows.
func NewExpectations(nodes *client.Client) *Expectations {
	return &Expectations{nodes: nodes, renewed: make(chan struct{})}
}

// Follow keeps the copy fresh until ctx ends, and calls changed after each change. With too few nodes
// in reach it goes by what it has heard, since a page too many is better than none.
func (x *Expectations) Follow(ctx context.Context, changed func()) {
	_ = x.nodes.RefreshMap(ctx) // a file's may be from before the upgrade. Check-ins bring the later ones.
	for ok := true; ok; ok = wait.For(ctx, protocol.ExpectationsLag/3) == nil {
		asked := time.Now()
		heard, now, err := x.nodes.Expectations(ctx)
		x.mu.Lock()
		isNews := x.take(heard, err == nil, x.nodes.Map(), now)
		close(x.renewed)
		x.asked, x.renewed = asked, make(chan struct{})
		x.mu.Unlock()
		if isNews {
			changed()
		}
	}
}

// take reports whether what some nodes have said is news. A quorum's list is all that there is, also if a restore has shortened it. It needs x.mu.
func (x *Expectations) take(heard protocol.Expectations, isOfAQuorum bool, m *cluster.Map, now time.Time) (isNews bool) {
	if !isOfAQuorum {
		heard = x.stored.With(heard...)
	}
	all := heard.Kept(m, now)
	isNews = !slices.Equal(all, x.stored)
	x.stored, x.inForce = all, InForce(all, now)
	return isNews
}

// Known returns a room's rules, as they were last heard.
func (x *Expectations) Known(room string) (rules expected.Set) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range x.inForce {
		if e.Prefix.Covers(room) {
			rules = append(rules, e.Rule)
		}
	}
	return rules
}

// Of returns a room's rules, as of at most protocol.ExpectationsLag ago.
func (x *Expectations) Of(ctx context.Context, room string) (expected.Set, error) {
	for due := time.Now().Add(-protocol.ExpectationsLag); ; {
		x.mu.Lock()
		asked, renewed := x.asked, x.renewed
		x.mu.Unlock()
		if asked.After(due) {
			return x.Known(room), nil
		}
		select {
		case <-renewed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
