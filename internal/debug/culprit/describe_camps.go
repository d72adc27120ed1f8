package culprit

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
)

// This file says, of a drift for which nobody can be blamed, which other replicas were as each of its pair. It decides nothing.

const (
	mostCamped = 32
	// mostChecksInARow bounds the search for the last record that a replica has at one cut.
	mostChecksInARow = 8
)

// standpoint is what a replica held at some events.
type standpoint struct {
	cut     *history.Cut
	state   history.StateHash
	ownHash string // only for a drift in those
}

func (s *standpoint) equals(other *standpoint) bool {
	return s != nil && other != nil && s.state == other.state && s.ownHash == other.ownHash && s.cut.Equal(other.cut)
}

func (d *Describer) noteCamps(c *report.Culprit, claim *proof.Claim) {
	pair := c.Evidence.Pair
	others := slices.DeleteFunc(slices.Clone(d.Extent.Replicas), func(replica string) bool { return slices.Contains(pair[:], replica) })
	if c.Replica != "" || pair[0] == pair[1] || len(others) == 0 {
		return
	}
	places := claim.At
	if places[0].Replica == "" {
		places[0] = d.sameCutOn(pair[0], places[1])
	}
	sides := [2]*standpoint{d.standpointAt(places[0], claim.Own), d.standpointAt(places[1], claim.Own)}
	if sides[0] == nil || sides[1] == nil || sides[0].equals(sides[1]) {
		return
	}
	camps := [2][]string{{pair[0]}, {pair[1]}}
	for _, replica := range others[:min(len(others), mostCamped)] {
		for side := range sides {
			if d.standpointAt(d.sameCutOn(replica, places[side]), claim.Own).equals(sides[side]) {
				camps[side] = append(camps[side], replica)
				break
			}
		}
	}
	if len(camps[0])+len(camps[1]) > len(pair) {
		c.Camps = [][]string{slices.Sorted(slices.Values(camps[0])), slices.Sorted(slices.Values(camps[1]))}
	}
}

// sameCutOn returns where a replica is likely to have had the events that another has at a place.
func (d *Describer) sameCutOn(replica string, at history.Place) history.Place {
	event, there := d.nearest(at, facts.IsEvent), d.sameEventOn(replica, at)
	switch {
	case there.Pos == 0: // neither may have applied any since its start
		return history.Place{Replica: replica, Pos: at.Pos}
	case event.Pos > at.Pos:
		there.Pos--
	case event.Pos < at.Pos: // the place is a check or a restore, so the replica's own checks there count too
		for range mostChecksInARow {
			next, _ := proof.ReadIfKept(d.Extent.Room, history.Place{Replica: replica, Pos: there.Pos + 1})
			if next == nil || next.Kind != history.Check {
				break
			}
			there.Pos++
		}
	}
	return there
}

// standpointAt is nil where the records don't say.
func (d *Describer) standpointAt(at history.Place, byOwnHash bool) *standpoint {
	e, _ := proof.ReadIfKept(d.Extent.Room, at)
	if e == nil || byOwnHash && (e.Extra == nil || e.Extra.OwnHash == "") {
		return nil
	}
	progress, err := e.Log.ProgressAt(at.Pos)
	if err != nil {
		return nil
	}
	s := &standpoint{cut: progress.Cut, state: progress.State}
	if byOwnHash {
		s.ownHash = e.Extra.OwnHash
	}
	return s
}
