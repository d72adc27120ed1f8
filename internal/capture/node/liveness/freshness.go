package liveness

import (
	"context"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// HeardThrough returns the times, in Unix microseconds, through which the roll's recorders have vouched for a partition, or
// zero if one never has. The first leaves out the recorders that were killed, and those that only wait for their input.
func (r *Roll) HeardThrough(ctx context.Context, partition cluster.Partition) (running, all int64) {
	r.lockForReader(ctx)
	defer r.mu.Unlock()
	now := r.now()
	oldestRunning, oldest := now, now
	for s := range r.awaited.before(&oldestRunning) {
		vouched := s.proofFor(&partition).vouched
		oldest = min(oldest, vouched)
		if waitsForInput := s.waits && !s.gone(now); !s.hungUp && !waitsForInput {
			oldestRunning = min(oldestRunning, vouched)
		}
	}
	return r.unixMicro(oldestRunning), r.unixMicro(oldest)
}

// Writers returns what protocol.HeadReply says of the sessions that hold some logs open. One that
// is buffered needn't be live here: a reader may have another node's vouch.
func (r *Roll) Writers(ctx context.Context, partition cluster.Partition, logs []protocol.Log) (live []protocol.Live, buffered, calling []protocol.Session) {
	r.lockForReader(ctx)
	defer r.mu.Unlock()
	now := r.now()
	for _, log := range logs {
		for i := range log.Runs {
			claim := &log.Runs[i].Claim
			s := r.sessions[claim.Session]
			if s == nil || claim.Closed {
				continue
			}
			if p := s.proofFor(&partition); p.liveAt(now) {
				live = append(live, protocol.Live{Session: claim.Session, Age: now - p.vouched, Steady: now - p.steadySince})
			}
			if s.buffered {
				buffered = append(buffered, claim.Session)
			}
			if isLast := i == len(log.Runs)-1; !isLast && s.connected() && s.liveAt(now) {
				calling = append(calling, claim.Session)
			}
		}
	}
	return live, buffered, calling
}

// ages is protocol.Heard.
func (r *Roll) ages(sessions []protocol.Session) []time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	ages := make([]time.Duration, len(sessions))
	for i, id := range sessions {
		if s := r.sessions[id]; s != nil && !s.heard.IsZero() {
			ages[i] = max(time.Since(s.heard), 1)
		}
	}
	return ages
}

// hear takes a peer's word that a session has vouched, unless that is the zero Time, and returns
// the last that is known. The session is then not forgotten for a while.
func (r *Roll) hear(id protocol.Session, at time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.session(id)
	if at.After(s.heard) {
		s.heard = at
	}
	return s.heard
}

func (r *Roll) heard(_ context.Context, _ *wire.Session, sessions []protocol.Session) ([]time.Duration, error) {
	return r.ages(sessions), calls.CheckBatch(len(sessions), protocol.MaxBatch)
}
