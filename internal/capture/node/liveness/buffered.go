package liveness

import "example.com/splitpoint/internal/cluster/protocol"

// Buffered lists the open logs' sessions whose last call said so. They needn't be live here: a reader may have another node's vouch.
func (r *Roll) Buffered(logs []protocol.Log) (buffered []protocol.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, log := range logs {
		for i := range log.Runs {
			claim := &log.Runs[i].Claim
			if s := r.sessions[claim.Session]; s != nil && s.buffered && !claim.Closed {
				buffered = append(buffered, claim.Session)
			}
		}
	}
	return buffered
}
