package inspect

import (
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A log's running hash adds up what its events changed, so it misses a drift, and stays
// off by that until the next check or restore. The replica's own hash of its state doesn't.

// trueHash follows a lineage, and corrects its running hash wherever a key is not found as it was left.
type trueHash struct {
	terms    map[string]term
	complete bool // a key that is not in terms is absent
	running  history.StateHash
	// Missed is what drifts have added since the last check or restore, and unsure what those have that may have come before it.
	missed, unsure history.StateHash
	anchors        int // checks and restores so far
	blind          bool
}

// term is a key's part of the state hash, and how many anchors had passed when a record gave it.
type term struct {
	hash    history.StateHash
	anchors int
}

// take returns what the drifts that a record is the first to show have added to the state's hash.
func (h *trueHash) take(e *timeline.Entry) (shown history.StateHash) {
	if e.Kind == history.Check && !h.blind {
		shown = e.Extra.State.Sub(h.running.Add(h.missed))
	}
	if h.running = h.running.After(e.Record); e.Kind != history.Event {
		h.missed, h.unsure, h.blind, h.anchors = history.StateHash{}, history.StateHash{}, false, h.anchors+1
		if e.Extra.Listed {
			h.terms, h.complete = map[string]term{}, true
		}
	}
	for _, c := range e.Changes {
		left, known := h.terms[c.Key]
		if drift := history.KeyHash(c.Key, c.Before).Sub(left.hash); e.Kind == history.Event && !e.Whole() && (known || h.complete) {
			if h.missed, shown = h.missed.Add(drift), shown.Add(drift); left.anchors < h.anchors {
				h.unsure = h.unsure.Add(drift)
			}
		}
		key := c.Key
		if !known {
			key = strings.Clone(key) // so that it holds on to no page of the log
		}
		h.terms[key] = term{history.KeyHash(c.Key, c.After), h.anchors}
	}
	return shown
}

func (h *trueHash) is(hash history.StateHash) bool {
	held := h.running.Add(h.missed)
	return hash == held || hash == held.Sub(h.unsure)
}

// driftSearch looks for the state hashes that no running hash is.
type driftSearch struct {
	*search
	forest  *lineage.Forest
	unfound []*wanted
	shown   map[history.StateHash][]history.Place // the records that showed a drift, by what it added
}

// seekPastDrifts reads every lineage in which a state hash that wasn't found may lie. A state
// that had drifted before any record showed it takes a second reading, once the drifts are known.
func (s *search) seekPastDrifts() error {
	d := &driftSearch{search: s, shown: map[history.StateHash][]history.Place{}}
	for reading := 0; reading == 0 || reading == 1 && len(d.shown) > 0; reading++ {
		d.unfound = slices.DeleteFunc(slices.Clone(s.hashes[:]), func(w *wanted) bool { return w.ours == nil || w.nearest[0].Pos != 0 })
		if len(d.unfound) == 0 {
			return nil
		}
		if err := d.read(); err != nil {
			return err
		}
	}
	return nil
}

func (d *driftSearch) read() (err error) {
	if d.forest == nil {
		if d.forest, err = lineage.Grow(d.room, nil, 0); err != nil {
			return err
		}
	}
	for _, life := range d.forest.Lives {
		if slices.ContainsFunc(d.unfound, func(w *wanted) bool { return d.looksOn(w, life.Log.Replica) }) {
			life.Need(life.End)
		}
	}
	for _, root := range d.forest.Lives {
		if root.Needed && root.Source == nil {
			first, err := root.First()
			if err != nil {
				return err
			}
			h := &trueHash{terms: map[string]term{}, complete: !root.Blind() && first.State == history.StateHash{}, running: first.State, blind: first.Blind}
			if err := d.follow(root, h); err != nil {
				return err
			}
		}
	}
	return nil
}

// look notes the hashes that a lineage has after a record, also by a drift that a later record shows.
func (d *driftSearch) look(e *timeline.Entry, h *trueHash) {
	at := history.Place{Replica: e.Log.Replica, Pos: e.Pos}
	if drift := h.take(e); drift != (history.StateHash{}) && !slices.Contains(d.shown[drift], at) {
		d.shown[drift] = append(d.shown[drift], at)
	}
	for _, w := range d.unfound {
		if h.blind || !d.looksOn(w, at.Replica) {
			continue
		}
		later := d.shown[w.ours.Sub(h.running.Add(h.missed))]
		i := slices.IndexFunc(later, func(shown history.Place) bool { return shown != at && d.forest.At(shown).Through(shown.Pos, at) })
		if h.is(*w.ours) {
			w.note(d.sighting(w, e))
		} else if i >= 0 {
			seen := d.sighting(w, e)
			seen.unshown = later[i]
			w.note(seen)
		}
	}
}

func (s *search) looksOn(w *wanted, replica string) bool {
	_, compared := slices.BinarySearch(s.replicas, replica)
	return compared && w.mayBeOn(replica)
}

// follow looks through a life, and those that go on from it.
func (d *driftSearch) follow(life *lineage.Life, h *trueHash) error {
	next := life.FirstRecord()
	scan := func(through history.Pos) error {
		for e, err := range life.Log.Scan(next, through) {
			if err != nil {
				return err
			}
			d.look(e, h)
		}
		next = max(next, through+1)
		return nil
	}
	copies := slices.DeleteFunc(slices.Clone(life.Copies), func(c *lineage.Life) bool { return !c.Needed })
	for i, copied := range copies {
		if err := scan(copied.From.Pos); err != nil {
			return err
		}
		branch := *h
		if i < len(copies)-1 || next <= life.Stop {
			branch.terms = maps.Clone(h.terms)
		}
		if err := d.follow(copied, &branch); err != nil {
			return err
		}
	}
	return scan(life.Stop)
}
