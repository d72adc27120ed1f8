package verdict

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A replica joins a room in steps: the others list it, it opens its log, it restores a snapshot,
// and it applies a first event. Every healthy room passes through these, so none of them is a fault.

// requireTwoWritten notes the logs that have no record, and refuses unless two replicas are left to compare.
func (d *decision) requireTwoWritten() error {
	var blank []string
	written := map[string]bool{}
	for _, e := range d.extent.ends {
		if at := e.place(); unwritten(at) {
			blank = append(blank, at.Replica)
		} else {
			written[at.Replica] = true
		}
	}
	for _, replica := range blank {
		detail := fmt.Sprintf("replica %q has no record in the range, so its state was not compared", replica)
		if len(written) < 2 {
			return &refusal{reason: source.Disjoint, detail: detail}
		}
		d.report.Notes = append(d.report.Notes, detail)
	}
	return nil
}

// othersJustLoaded reports whether one replica alone has events, and another in use holds the snapshot that it began with.
// That one shares no event with it, but is only behind. The cuts must be known.
func (d *decision) othersJustLoaded() bool {
	for _, ahead := range d.extent.ends {
		if ahead.cut.Size() == 0 {
			continue
		}
		snapshotIsShared := false
		for _, other := range d.extent.ends {
			switch {
			case other.life.Log == ahead.life.Log:
			case other.cut.Size() > 0:
				return false
			case other.inUse && other.life.Root() == ahead.life.Root():
				snapshotIsShared = true
			}
		}
		if !snapshotIsShared {
			return false
		}
	}
	return true
}

// mayBeJoining reports whether an outcome refuses a running room for what may have yet to begin: a member's log, or a first event in common.
func (in *inquiry) mayBeJoining(outcome error) bool {
	r, refused := errors.AsType[*refusal](outcome)
	if !refused || in.extent == nil || len(in.States) > 0 {
		return false
	}
	room := in.extent.Room
	running := slices.ContainsFunc(room.Logs, func(l *timeline.Log) bool { return l.Tail == source.Live })
	hasLog := func(m source.Missing) bool {
		_, err := room.Log(m.Replica)
		return err == nil
	}
	switch {
	case !running:
		return false
	case r.reason == source.Disjoint:
		return in.Until.IsZero() // later events can't enter a range that has ended
	case r.reason == source.Gap:
		return !slices.ContainsFunc(r.missing, hasLog)
	}
	return false
}
