package liveness

import "example.com/splitpoint/internal/cluster/protocol"

// Buffered lists those of some live sessions whose last call said so.
func (r *Roll) Buffered(live []protocol.Live) (buffered []protocol.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range live {
		if s := r.sessions[l.Session]; s != nil && s.buffered {
			buffered = append(buffered, l.Session)
		}
	}
	return buffered
}
