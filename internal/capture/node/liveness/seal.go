package liveness

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
)

// sealInterval is the mean time between two looks for what is gone, by any of a cluster's nodes.
const sealInterval = 2 * time.Second

// KeepSealing does what `seal --silent-for` does, with the map's SealAfter, until ctx ends.
// Sealing is safe to repeat, so no node leads: each looks at random moments.
func (s *Silence) KeepSealing(ctx context.Context) {
	var lastFailure string
	for wait.For(ctx, rand.N(2*sealInterval*time.Duration(len(s.Nodes.Map().Nodes)))) == nil {
		switch err := s.sealGone(ctx); {
		case err == nil:
			lastFailure = ""
		case ctx.Err() == nil && err.Error() != lastFailure:
			lastFailure = err.Error()
			s.Logger.Warn("silent recorders aren't being sealed", "reason", err)
		}
	}
}

// sealGone looks twice, since the recorders that an outage had cut off don't all call again at one moment.
func (s *Silence) sealGone(ctx context.Context) error {
	if gone, err := s.findGone(ctx); gone == nil {
		return err
	}
	if err := wait.For(ctx, protocol.MaxLag); err != nil {
		return err
	}
	gone, err := s.findGone(ctx)
	if gone == nil {
		return err
	}
	err = s.Nodes.SealGone(ctx, gone, func(_ protocol.LogID, _ history.Pos, outcome error) error {
		if errors.Is(outcome, client.ErrAlive) || errors.Is(outcome, client.ErrClosed) {
			return nil
		}
		return outcome
	})
	if err != nil {
		return err
	}
	for _, e := range gone.Recorders {
		s.Logger.Warn("sealed a silent recorder", "recorder", e.Recorder().Label(), "silent_for", e.For.Truncate(time.Second))
	}
	return nil
}

// findGone returns nil unless something is to be sealed. It asks the peers only once this node has seen so long a silence.
func (s *Silence) findGone(ctx context.Context) (*client.Gone, error) {
	after := s.Nodes.Map().SealAfter
	if after == 0 || max(s.found.Load().longest, s.Roll.longestAbsence()) <= after {
		return nil, nil
	}
	switch gone, err := s.Nodes.FindGone(ctx, after); {
	case err != nil || gone.Empty():
		return nil, err
	case gone.Outage != nil:
		return nil, gone.Outage
	default:
		return gone, nil
	}
}

// longestAbsence is the longest time for which an awaited session hasn't called.
func (r *Roll) longestAbsence() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for _, s := range r.sessions {
		if s.awaited() {
			longest = max(longest, now-s.last)
		}
	}
	return longest
}
