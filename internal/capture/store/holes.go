package store

import (
	"errors"
	"log/slog"
	"sync/atomic"
)

// ErrRiddled refuses packs for as long as too many of those before them are missing.
var ErrRiddled = errors.New("the node has missed so many packs that it takes no more until repair has caught up")

// memoryPerHole is about what a hole costs: an extent, twice, and its share of a draft and of a round of repair.
const memoryPerHole = 512

// holes bounds the memory of a node that keeps missing packs. While it refuses them all, each run gets one more hole at most.
// Those that nothing can fill don't stop it for good, since their rooms then fall idle and leave memory.
type holes struct {
	limit  int64
	logger *slog.Logger

	made     atomic.Int64
	riddled  atomic.Bool
	vanished int64 // of those made, as of the last count
}

// Holes counts the runs so far that showed, by where they began, that a pack had been missed.
func (s *Store) Holes() int64 { return s.ingest.holes.made.Load() }

// check counts those in memory, unless too few have been made to matter.
func (h *holes) check(rooms *roomTable) {
	limit := h.limit
	if h.riddled.Load() {
		limit /= 2
	}
	made := h.made.Load()
	if made-h.vanished <= limit {
		return
	}
	var open int64
	for _, r := range rooms.residents() {
		r.mu.Lock()
		for i := range r.runs {
			for extents := r.runs[i].held.Extents; len(extents) > 1; extents = extents[1:] {
				if extents[1].after() > extents[0].To {
					open++
				}
			}
		}
		r.mu.Unlock()
	}
	h.vanished = made - open
	if riddled := open > limit; h.riddled.Swap(riddled) != riddled {
		h.logger.Warn("missed packs", "refusing more", riddled, "holes", open)
	}
}
