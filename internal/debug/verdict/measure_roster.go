package verdict

import (
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// makeRoster hands what has been measured of the logs to package roster, which alone says who has left.
func (x *extent) makeRoster(q Query) {
	x.scope = &scope.Extent{
		Room: x.Room, Forest: x.Forest, Bounds: x.bounds,
		Replicas: x.replicas, Parts: map[*timeline.Log]*scope.Part{}, Departed: x.departed, IsPage: len(q.States) > 0,
	}
	for _, l := range x.logs {
		if x.scope.Logs = append(x.scope.Logs, l.Log); l.part != nil {
			x.scope.Parts[l.Log] = l.part
		}
	}
	x.roster = roster.New(x.scope)
}

func (e *end) forRoster() roster.End {
	return roster.End{Life: e.life, Pos: e.pos, InUse: e.inUse, Continued: e.continued}
}

func (x *extent) rosterEnds() []roster.End {
	ends := make([]roster.End, len(x.ends))
	for i, e := range x.ends {
		ends[i] = e.forRoster()
	}
	return ends
}

// staysAt reports whether a replica is known to be left in a lineage's last state, whoever has loaded that.
func (f *facts) staysAt(e *end) bool { return f.extent.roster.Standing(e.forRoster()) == roster.Stays }

// mayHaveMoved is roster.MayHaveMoved, which is asked again and again.
func (h *healer) mayHaveMoved(e *end) bool {
	if _, known := h.movers[e]; !known {
		if h.movers == nil {
			h.movers = map[*end]bool{}
		}
		h.movers[e] = h.extent.roster.MayHaveMoved(e.forRoster())
	}
	return h.movers[e]
}
