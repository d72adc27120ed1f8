package facts

import (
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// makeRoster hands what has been measured of the logs to package roster, which alone says who has left.
func (x *Extent) makeRoster(q Question) {
	x.Scope = &scope.Extent{
		Room: x.Room, Forest: x.Forest, Bounds: x.Bounds,
		Replicas: x.Replicas, Parts: map[*timeline.Log]*scope.Part{}, Departed: x.departed, IsPage: len(q.States) > 0,
	}
	for _, l := range x.Logs {
		if x.Scope.Logs = append(x.Scope.Logs, l.Log); l.Part != nil {
			x.Scope.Parts[l.Log] = l.Part
		}
	}
	x.Roster = roster.New(x.Scope)
}

// ForRoster gives the end in package roster's form.
func (e *End) ForRoster() roster.End {
	return roster.End{Life: e.Life, Pos: e.Pos, InUse: e.InUse, Continued: e.Continued}
}

// RosterEnds is ForRoster for all the ends.
func (x *Extent) RosterEnds() []roster.End {
	ends := make([]roster.End, len(x.Ends))
	for i, e := range x.Ends {
		ends[i] = e.ForRoster()
	}
	return ends
}

// StaysAt reports whether a replica is known to be left in a lineage's last state, whoever has loaded that.
func (f *Facts) StaysAt(e *End) bool { return f.Extent.Roster.Standing(e.ForRoster()) == roster.Stays }
