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

func (h *trueHash) take(e *timeline.Entry) {
	if h.running = h.running.After(e.Record); e.Kind != history.Event {
		h.missed, h.unsure, h.blind, h.anchors = history.StateHash{}, history.StateHash{}, false, h.anchors+1
		if e.Extra.Listed {
			h.terms, h.complete = map[string]term{}, true
		}
	}
	for _, c := range e.Changes {
		left, known := h.terms[c.Key]
		if drift := history.KeyHash(c.Key, c.Before).Sub(left.hash); e.Kind == history.Event && !e.Whole() && (known || h.complete) {
			if h.missed = h.missed.Add(drift); left.anchors < h.anchors {
				h.unsure = h.unsure.Add(drift)
			}
		}
		key := c.Key
		if !known {
			key = strings.Clone(key) // so that it holds on to no page of the log
		}
		h.terms[key] = term{history.KeyHash(c.Key, c.After), h.anchors}
	}
}

func (h *trueHash) is(hash history.StateHash) bool {
	held := h.running.Add(h.missed)
	return !h.blind && (hash == held || hash == held.Sub(h.unsure))
}

// seekPastDrifts reads every lineage in which a state hash that wasn't found may lie.
func (s *search) seekPastDrifts() error {
	unfound := slices.DeleteFunc(slices.Clone(s.hashes[:]), func(w *wanted) bool { return w.ours == nil || w.nearest[0].Pos != 0 })
	if len(unfound) == 0 {
		return nil
	}
	forest, err := lineage.Grow(s.room, nil, 0)
	if err != nil {
		return err
	}
	for _, life := range forest.Lives {
		if slices.ContainsFunc(unfound, func(w *wanted) bool { return s.looksOn(w, life.Log.Replica) }) {
			life.Need(life.End)
		}
	}
	for _, root := range forest.Lives {
		if root.Needed && root.Source == nil {
			first, err := root.First()
			if err != nil {
				return err
			}
			h := &trueHash{terms: map[string]term{}, complete: !root.Blind() && first.State == history.StateHash{}, running: first.State, blind: first.Blind}
			if err := s.follow(root, h, unfound); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *search) looksOn(w *wanted, replica string) bool {
	_, compared := slices.BinarySearch(s.replicas, replica)
	return compared && w.mayBeOn(replica)
}

// follow looks through a life, and those that go on from it.
func (s *search) follow(life *lineage.Life, h *trueHash, unfound []*wanted) error {
	next := life.FirstRecord()
	scan := func(through history.Pos) error {
		for e, err := range life.Log.Scan(next, through) {
			if err != nil {
				return err
			}
			h.take(e)
			for _, w := range unfound {
				if h.is(*w.ours) && s.looksOn(w, life.Log.Replica) {
					w.note(s.sighting(w, e))
				}
			}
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
		if err := s.follow(copied, &branch, unfound); err != nil {
			return err
		}
	}
	return scan(life.Stop)
}
