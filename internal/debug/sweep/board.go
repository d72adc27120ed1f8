package sweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// Board is where sweepers meet, on a node.
type Board struct {
	life uint64

	mu        sync.Mutex
	sweepers  map[string]heard[Status]
	findings  map[string]heard[Finding]
	handovers handovers
	tidied    time.Time
}

type heard[T any] struct {
	value T
	at    time.Time
}

// NewBoard returns an empty Board.
func NewBoard() *Board {
	return &Board{
		life: rand.Uint64(), sweepers: map[string]heard[Status]{}, findings: map[string]heard[Finding]{},
		handovers: handovers{byRoom: map[string]heard[[]byte]{}},
	}
}

// Feed is a node's news of its rooms.
type Feed interface {
	Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error)
	// Busy lists the rooms that may be getting many records.
	Busy() []string
}

// Register has server answer sweepers and surveys.
func (b *Board) Register(server *wire.Server, feed Feed) {
	changesMethod.Handle(server, func(_ context.Context, _ *wire.Session, since protocol.Cursor) (c changes, err error) {
		c.Busy = feed.Busy()
		c.Rooms, c.Next, err = feed.Changed(since)
		return c, err
	})
	checkInMethod.Handle(server, b.checkIn)
	handoverMethod.Handle(server, b.handOver)
	surveyMethod.Handle(server, b.survey)
}

func (b *Board) checkIn(_ context.Context, _ *wire.Session, c checkIn) (roster, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.sweepers[c.Status.Name] = heard[Status]{c.Status, now}
	if c.Leaving {
		delete(b.sweepers, c.Status.Name)
	}
	for _, f := range c.Findings {
		b.findings[f.Room] = heard[Finding]{f, now}
		if f.Kind == "" {
			delete(b.findings, f.Room)
		}
	}
	for _, h := range c.Handovers {
		b.handovers.put(h.Room, h.Value, now)
	}
	// Findings age only here, so they stay listed while no sweeper runs.
	if now.Sub(b.tidied) > time.Minute && !c.Status.Starting {
		b.tidied = now
		b.handovers.dropIdle()
		maps.DeleteFunc(b.findings, func(_ string, f heard[Finding]) bool { return now.Sub(f.at) > findingTTL })
	}
	return roster{b.life, slices.Collect(maps.Keys(b.live()))}, nil
}

// live needs b.mu.
func (b *Board) live() map[string]heard[Status] {
	maps.DeleteFunc(b.sweepers, func(_ string, s heard[Status]) bool { return time.Since(s.at) > rosterTTL })
	return b.sweepers
}

// Sweepers counts those at work.
func (b *Board) Sweepers() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.live())
}

func (b *Board) survey(context.Context, *wire.Session, protocol.None) (Summary, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var s Summary
	for _, f := range b.findings {
		s.Splits = append(s.Splits, f.value)
	}
	for _, sweeper := range b.live() {
		s.Sweepers = append(s.Sweepers, sweeper.value)
	}
	return s, nil
}

const (
	surveyTimeout = 10 * time.Second
	// stragglerWait is how long Survey waits for nodes that it can do without.
	stragglerWait = 100 * time.Millisecond
)

// Survey gathers the nodes' Boards. It visits no room, so its cost follows the
// number of splits. It fails with source.ErrUnavailable unless it hears from a home of every room.
func Survey(ctx context.Context, client *wire.Client) (Summary, error) {
	for {
		m := client.View().Map()
		summary, err := survey(ctx, client)
		if client.View().Map() == m {
			return summary, err
		}
	}
}

func survey(ctx context.Context, client *wire.Client) (Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	m := client.View().Map()
	type answer struct {
		Summary
		err error
	}
	answers := make(chan answer, len(m.Nodes))
	for _, node := range m.Nodes {
		go func() {
			summary, err := surveyMethod.Call(ctx, client.Peer(node.Name), protocol.None{})
			answers <- answer{summary, err}
		}()
	}
	var (
		findings = map[string]Finding{}
		sweepers = map[string]Status{}
		failures []error
		needed   = len(m.Nodes) - m.HomeCount() + 1
	)
	for range m.Nodes {
		a := <-answers
		if a.err != nil {
			failures = append(failures, a.err)
			continue
		}
		for _, f := range a.Splits {
			if !f.Found.Before(findings[f.Room].Found) {
				findings[f.Room] = f
			}
		}
		for _, s := range a.Sweepers {
			if s.Visits >= sweepers[s.Name].Visits {
				sweepers[s.Name] = s
			}
		}
		// A node that knows no sweeper may have just started, with an empty Board.
		if needed--; needed <= 0 && len(sweepers) > 0 {
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
	}
	if err := errors.Join(failures...); errors.Is(err, wire.ErrDenied) {
		return Summary{}, failures[0]
	} else if needed > 0 {
		return Summary{}, fmt.Errorf("%w:\n%w", source.ErrUnavailable, err)
	}
	s := Summary{slices.AppendSeq([]Finding{}, maps.Values(findings)), slices.AppendSeq([]Status{}, maps.Values(sweepers))}
	slices.SortFunc(s.Splits, func(a, b Finding) int { return cmp.Or(b.Found.Compare(a.Found), cmp.Compare(a.Room, b.Room)) })
	slices.SortFunc(s.Sweepers, func(a, b Status) int { return cmp.Compare(a.Name, b.Name) })
	return s, nil
}
