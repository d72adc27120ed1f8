package node

import "example.com/splitpoint/internal/cluster"

// heardThrough is protocol.HeadReply.Heard. It leaves out the recorders that were killed, and those that only wait for their input.
func (v *vouches) heardThrough(partition cluster.Partition) int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.now()
	if v.knocked > 0 && now-v.knocked < pokeAbsent { // a recorder of another version never vouches
		return 0
	}
	oldest := now
	for _, s := range v.sessions {
		if s.enrolled && !s.turn.Excused() && !s.hungUp && (!s.waits || s.gone(now)) {
			oldest = min(oldest, s.proofFor(&partition).vouched)
		}
	}
	if oldest == 0 {
		return 0
	}
	return v.lastWall.Add(oldest - now).UnixMicro()
}
