// Package judge is the definition of a split, for two lineages.
//
// Two lineages match on a set of events if both applied it, and neither applied
// another event before one of these on a shared key. A stretch is the least set
// of events from one match to the next, and its splits are:
//
//  1. A fault that the other side doesn't share: an event misapplied, repeated or
//     skipped, or a drift. It shares one if it got the same event wrong, or
//     repeated it or drifted at about the same time. Two outcomes from the same value are never shared.
//  2. An id with two payloads, whose effects differ.
//  3. For each key that ends unequal, the first two events whose order differs and matters.
//  4. If it ends unequal on a key that none of these explains, nor any earlier
//     split: its shared faults on that key.
//
// rules.go applies them in turn. The first is in faults.go and floats.go, and the
// others are in content.go, order.go and shared.go.
//
// Hashes show what no key does. hashes.go compares the states' hashes, of checks,
// snapshots and whole states, and owns.go the product's own.
//
// A split has healed once all the keys that it left different, and those that
// the difference spread to, have been equal at a later match.
// That is only the pair's view: what an answer says of it is for package heal.
//
// Say a applies x, y, z to one key, and b applies y, x, z and gets x wrong. The
// stretches are {x, y} and {z}. The records of x differ, so both are replayed,
// and b's fails: that is the split. If z then makes the key equal, it has healed.
//
// The judge can be given whole logs, which is the oracle, or one match at a
// time, which is what package pass does. No rule depends on which.
package judge

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// Step is one thing that a lineage did.
type Step struct {
	Kind    StepKind
	Sound   bool        // the reducer is known to reproduce the record
	Wrong   bool        // or known not to
	Dot     history.Dot // the event; zero for a check
	N       uint64      // counts the lineage's records up to this one
	At      history.Place
	Payload uint64          // a hash
	Uses    []Use           // in order of key; a Repeated or Seen step has one
	Entry   *timeline.Entry // the record at At, if it is at hand
	Thinned *Thinned
}

// Thinned marks a step that is left of a long stretch on one key, whose sound events the pass has
// dropped up to some cut. It is in one stretch with the step before it.
type Thinned struct {
	_       struct{} `cbor:",toarray"`
	Resumes bool     // steps just before it are gone
	Settled bool     // it is in the cut, so its place in the order is known not to matter
	Value   *Given   // the lineage's at the cut, on the last such step
}

func (s *Step) settled() bool { return s.Thinned != nil && s.Thinned.Settled }

// StepKind is what a step did.
type StepKind uint8

// The kinds of step. The first three count as having the event.
const (
	Applied StepKind = iota
	// Skipped is an event that the lineage never applies. At is its first descendant.
	Skipped
	// Lost is an event that it applied before its records begin.
	Lost
	// Repeated is an event that came again, and changed a key.
	Repeated
	// Seen is a key that a check or a harmless repeat didn't find as it was left, or that such a repeat is the first to show.
	Seen
)

// Floats reports whether a step belongs with the next use of its key, and not with an event.
func (s *Step) Floats() bool { return s.Kind >= Repeated }

// Use is one key of a step, with the lineage.Hash of its values.
type Use struct {
	_             struct{} `cbor:",toarray"`
	Key           string
	Name          [2]uint64 `cbor:"-"` // a hash of Key, if the pass has needed one
	Before, After uint64
	// Unlisted says that only another lineage's record has the key. The judge works that out for itself.
	Unlisted bool
}

// Side is one of the two lineages, and its steps since their last match.
type Side struct {
	Steps []*Step
	Later []*Step // that have been read, and belong to later matches
	Owns  []Own
	Undue int // of Owns, how many of the last will be given again
	*Lineage

	asked  int
	firsts map[string]*Step // of Later
}

// Lineage is what the judge needs to know of one, apart from its steps.
type Lineage struct {
	At      history.Place // the last record that has been read
	Matched uint64        // the greatest N that an earlier match took
	Sum     uint64        // the running state hash at At, which drifts and checks don't move
	Stated  uint64        // the N just after its first check, which says how it began; zero before that
	Whole   bool          // its reducer can't be split by key
	Owned   bool          // some record has given the product's own hash
	Last    uint64        // then, the lineage.Hash of the whole state that its records last gave, or zero
	Root    Root
	// Held has its values, as of the last match, for keys on which lineages differed there, and some that are costly to recall.
	Held   map[string]lineage.Value
	Hidden []Hidden
	// Early has, by the root of each blind lineage, what this one's drifts added to its state before events that the other has lost.
	Early map[history.Place]uint64
	// Gauged says that a check has shown what the running hash of an Attached lineage lacks, which is Offset.
	Gauged bool
	Offset uint64

	Cut  *history.Cut `cbor:"-"` // the events applied through At
	Lost *history.Cut `cbor:"-"` // those from before a blind root, or nil
	// Stale has the events that an Attached lineage may have had before its records begin: they changed nothing, and follow none that did.
	Stale *history.Cut `cbor:"-"`
}

// Fresh reports whether the lineage's record of an event is known to be its first delivery.
func (l *Lineage) Fresh(dot history.Dot) bool { return l.Cut.Has(dot) && !l.Stale.Has(dot) }

func (l *Lineage) blind() bool { return l.Root.Sight > Plain || l.Lost != nil }

// Root is how a lineage began.
type Root struct {
	At     history.Place
	Digest uint64 // of its cut
	Sum    uint64 // of its state
	Sight  Sight
}

// Sight says how much is known of what came before a root.
type Sight uint8

// From the most to the least.
const (
	Plain    Sight = iota // nothing that was captured is missing
	Partial               // its cut and its state hash are known
	Attached              // capture began in a running room
	Gapped                // nothing says where the replica stands
)

// Hidden is a change that a check's hash showed, in keys that no record has named since.
type Hidden struct {
	N      uint64
	At     history.Place
	Since  history.Pos // the previous check
	Change uint64
	Found  uint64 // what events since the previous check found changed, which may be part of it
	Later  uint64 // and events since this one
	Judged bool   // against a lineage that has ended
	Unsure bool   // it may be older than the lineage's records
}

// twins reports whether two checks show the same change, apart from what later events have put keys to.
func (h Hidden) twins(o Hidden) bool {
	return h.Change == o.Change || h.Change-h.Later == o.Change || h.Change == o.Change-o.Later
}

// Judge compares lineages. It is for one goroutine.
type Judge struct {
	Origins  *history.Origins
	Forest   func() (*lineage.Forest, error) // called only when a step's own hashes aren't enough
	Replayer *replay.Replayer
	Limit    *history.Cut // the events in range; nil for all

	// Cleared, if set, reports whether an earlier judge had a record in a stretch with no fault and no split.
	Cleared func(history.Place) bool
	// Hasty has it replay only for a new difference at a match, or to follow the damage of known splits. So it may miss others.
	Hasty bool
	// Judged, if set, is called after each stretch, with its steps if it had a fault or a split.
	Judged func(suspects [2][]*Step)
	// Unreplayed, if set, is told of each record that needed a replay, which said nothing of it, or lacked a key.
	Unreplayed func(history.Place)

	err error // the first; what follows it is worthless, and harmless
}

// Match judges two lineages' steps up to a match, and returns the incidents that healed.
func (j *Judge) Match(pair *Pair, sides [2]Side) ([]*Incident, error) {
	j.err = nil
	c := newComparison(j, pair, sides)
	c.judgeStretches()
	c.compareOwns()
	return c.closed(), j.err
}

// End judges what is left of two lineages, which is a match on the events that
// both have. It returns all of the pair's incidents, healed or not.
func (j *Judge) End(pair *Pair, sides [2]Side) ([]*Incident, error) {
	j.err = nil
	end := func(pair *Pair, wide bool) (incidents []*Incident, skimped bool) {
		c := newComparison(j, pair, sides)
		c.final, c.wide = true, wide
		c.judgeStretches()
		c.compareOwns()
		c.compareHidden()
		c.compareSums()
		c.compareWholes()
		return c.closed(), c.skimped
	}
	if !sides[0].blind() && !sides[1].blind() {
		incidents, _ := end(pair, false)
		return incidents, j.err
	}
	// In a blind stretch one record may be all that shows an event's keys, and only the state hashes a difference.
	// So one that has no cause is a sign that the keys depend on the state.
	known := map[*Split]bool{}
	for _, incident := range pair.Incidents {
		for _, split := range incident.Splits {
			known[split] = true
		}
	}
	incidents, skimped := end(pair.Clone(), false)
	if skimped && slices.ContainsFunc(incidents, func(i *Incident) bool {
		return slices.ContainsFunc(i.Splits, func(s *Split) bool { return !known[s] && (s.Kind == Earlier || s.Kind == Unexplained) })
	}) {
		incidents, _ = end(pair, true)
	}
	return incidents, j.err
}

// Clears reports whether a record that leads to no new difference needs no replay.
func (j *Judge) Clears(at history.Place) bool { return j.Hasty || j.Cleared != nil && j.Cleared(at) }

func (j *Judge) fail(err error) {
	if j.err == nil {
		j.err = err
	}
}

// forest returns nil after an error.
func (j *Judge) forest() *lineage.Forest {
	if j.err != nil {
		return nil
	}
	f, err := j.Forest()
	j.fail(err)
	return f
}

// Entry returns a step's record. Once Forest has been called, it is safe for concurrent use.
func (j *Judge) Entry(step *Step) (*timeline.Entry, error) {
	if step.Entry != nil {
		return step.Entry, nil
	}
	f, err := j.Forest()
	if err != nil {
		return nil, err
	}
	return f.Entry(step.At)
}

// entry returns nil after an error.
func (j *Judge) entry(step *Step, at history.Place) *timeline.Entry {
	if step != nil && step.Entry != nil && j.err == nil {
		return step.Entry
	}
	f := j.forest()
	if f == nil {
		return nil
	}
	e, err := f.Entry(at)
	j.fail(err)
	return e
}

func (j *Judge) recall(key string, before history.Place) lineage.Value {
	f := j.forest()
	if f == nil {
		return lineage.Value{}
	}
	value, err := f.Recall(key, before)
	j.fail(err)
	return value
}
