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
func (r *Roll) HeardThrough(partition cluster.Partition) (running, all int64) {
	r.lockForReader()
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

// Live lists the live sessions among those that hold the logs open.
func (r *Roll) Live(partition cluster.Partition, logs []protocol.Log) (live []protocol.Live) {
	r.lockForReader()
	defer r.mu.Unlock()
	now := r.now()
	for _, log := range logs {
		for i := range log.Runs {
			claim := &log.Runs[i].Claim
			if s := r.sessions[claim.Session]; s != nil && !claim.Closed {
				if p := s.proofFor(&partition); p.liveAt(now) {
					live = append(live, protocol.Live{Session: claim.Session, Age: now - p.vouched, Steady: now - p.steadySince})
				}
			}
		}
	}
	return live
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

// Calling returns protocol.HeadReply.Calling.
func (r *Roll) Calling(logs []protocol.Log) (calling []protocol.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for _, log := range logs {
		for i := range len(log.Runs) - 1 {
			claim := &log.Runs[i].Claim
			if s := r.sessions[claim.Session]; s != nil && !claim.Closed && s.connected() && s.liveAt(now) {
				calling = append(calling, claim.Session)
			}
		}
	}
	return calling
}
