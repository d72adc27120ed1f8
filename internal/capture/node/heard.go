package node

import "example.com/splitpoint/internal/cluster"

// heardThrough returns the times, in Unix microseconds, through which the roll's recorders have vouched for a partition, or
// zero if one never has. The first leaves out the recorders that were killed, and those that only wait for their input.
func (v *vouches) heardThrough(partition cluster.Partition) (running, all int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.now()
	oldestRunning, oldest := now, now
	for _, s := range v.sessions {
		if !s.awaited() {
			continue
		}
		vouched := s.proofFor(&partition).vouched
		oldest = min(oldest, vouched)
		if waitsForInput := s.waits && !s.gone(now); !s.hungUp && !waitsForInput {
			oldestRunning = min(oldestRunning, vouched)
		}
	}
	unixMicro := func(at moment) int64 {
		if at == 0 {
			return 0
		}
		return v.lastWall.Add(at - now).UnixMicro()
	}
	return unixMicro(oldestRunning), unixMicro(oldest)
}
