package uplink

import "time"

const (
	// minBehind is how far a node may fall behind the others before it is spared
	// the packs that they can save without it. A longer queue would only crush it.
	minBehind = 2 * time.Second
	// A node that is behind again so soon gets a rest. Each break leaves it a hole
	// in every log, and repair fills a long one for much less than many short ones.
	relapse, rest = time.Minute, 20 * time.Second
)

// lagging is a node's record of falling behind.
type lagging struct {
	behind     bool
	behindAt   time.Time
	restsUntil time.Time // or until it is needed
}

// spares reports whether a node should get only what can't be saved without it. It needs l.mu.
func (l *Link) spares(h *health, now time.Time) bool {
	behind := h.owedBytes > 0 && max(h.took, now.Sub(h.heardAt)) > minBehind+2*l.saving
	if behind && !h.behind && now.Sub(h.behindAt) < relapse {
		h.restsUntil = now.Add(rest)
	}
	if h.behind = behind; behind {
		h.behindAt = now
	}
	return behind || now.Before(h.restsUntil)
}

// sparingFor is how long a shipment does without the nodes that are spared. It needs l.mu.
func (l *Link) sparingFor() time.Duration { return max(minHedge, 2*l.saving) }
