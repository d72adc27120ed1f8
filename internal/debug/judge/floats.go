package judge

import (
	"math/bits"
	"slices"
	"sort"

	"example.com/splitpoint/history"
)

// judgeFloats weighs each key's drifts, and each event's repeats on it, against the other side's.
func (c *comparison) judgeFloats(s *stretch, drifts [2][]drift, v *verdicts) {
	type subject struct {
		key      *key
		repeated history.Dot
	}
	var subjects []subject
	changes := map[subject]*[2][]drift{}
	note := func(side int, about subject, change drift) {
		if changes[about] == nil {
			changes[about], subjects = new([2][]drift), append(subjects, about)
		}
		changes[about][side] = append(changes[about][side], change)
	}
	for side, steps := range s.steps {
		for _, d := range drifts[side] {
			note(side, subject{key: d.key}, d)
		}
		for _, step := range steps {
			if step.Kind == Repeated && !s.outside[step] {
				k := c.keys[step.Uses[0].Key]
				note(side, subject{k, step.Dot}, drift{k, step, step.Uses[0].Before, step.Uses[0].After})
			}
		}
	}
	for _, about := range subjects {
		both, k := changes[about], about.key
		blame := func(side int, d drift) *Split { return c.blame(s, side, d, about.repeated.Seq != 0) }
		ofDrifts := about.repeated.Seq == 0
		// What both sides did alike before the stretch's first event only moves its start.
		for ofDrifts && len(both[0]) > 0 && len(both[1]) > 0 {
			x, y := both[0][0], both[1][0]
			alike := x.found == y.found && x.left == y.left
			comeFirst := x.step == k.first[0] && y.step == k.first[1]
			if !alike || !comeFirst {
				break
			}
			for side := range both {
				step := both[side][0].step
				k.start[side], both[side] = found(step, step.Use(k.name)), both[side][1:]
			}
		}
		if len(both[0]) > 0 && len(both[1]) > 0 && about.repeated.Seq == 0 && c.startsApart(both[0][0], both[1][0]) {
			for side := range both {
				step := both[side][0].step
				k.start[side], both[side] = found(step, step.Use(k.name)), both[side][1:]
			}
		}
		for side, own := range both {
			// A log with no opening restore may have begun with what the other side's restore gave.
			if !ofDrifts || len(own) == 0 || !c.begins(side, own[0]) {
				continue
			}
			otherBeganSo := k.start[1-side].Known && k.start[1-side].Hash == own[0].found
			onlyHashesDiffered := len(c.pair.on(stateKey)) > 0 && len(c.pair.on(k.name)) == 0
			if otherBeganSo && onlyHashesDiffered {
				c.explainRoots(k, nil)
				k.start[side], both[side] = found(own[0].step, own[0].step.Use(k.name)), own[1:]
			}
		}
		for side, own := range both {
			for _, d := range own {
				others := c.beside(d, both[1-side])
				twins := func(o drift) bool { return o.found == d.found }
				rivals := func(o drift) bool {
					return o.left == d.left && !slices.ContainsFunc(own, func(mine drift) bool { return mine.found == o.found })
				}
				hasItOutOfRange := func() bool {
					return c.inherits(1-side, d.step.At) || slices.ContainsFunc(s.asides[1-side], func(o drift) bool { return o.key == k && twins(o) })
				}
				switch {
				case ofDrifts && !slices.ContainsFunc(others, twins) && hasItOutOfRange():
					// The other side has it too, though none of its records in range shows it.
					if end := k.end[1-side].step; !c.inherits(1-side, d.step.At) || end == nil || end.N <= d.step.N {
						k.end[1-side] = value{}
					}
					c.unsure = true
					if k.start[1-side].Hash == d.found {
						k.start[side] = k.start[1-side] // or an earlier stretch showed it there
					}
				case slices.ContainsFunc(others, twins):
					v.shared = append(v.shared, blame(side, d))
				case len(own) > len(others) && !slices.ContainsFunc(others, func(o drift) bool {
					return !slices.ContainsFunc(own, func(mine drift) bool { return mine.found == o.found })
				}),
					slices.ContainsFunc(others, rivals):
					v.splits = append(v.splits, blame(side, d))
				case len(own) >= len(others):
					v.shared = append(v.shared, blame(side, d))
				}
			}
		}
	}
}

// beside returns those of the other side's drifts or repeats, which are in order, that may have come at the same time as one.
// On a busy key a stretch may be the whole room, so to be in one stretch says nothing of that.
func (c *comparison) beside(d drift, others []drift) []drift {
	others = others[sort.Search(len(others), func(i int) bool { return !c.after(d, others[i]) }):]
	return others[:sort.Search(len(others), func(i int) bool { return c.after(others[i], d) })]
}

// after reports whether x's side had yet to go wrong when it had all that y's had applied to the key by the time that y showed.
func (c *comparison) after(x, y drift) bool {
	sound := c.kept(c.recall(x.key.name, x.step.At).At)
	if sound == nil || sound.Kind != history.Event {
		return false
	}
	mine, theirs := c.cutAt(history.Place{Replica: sound.Log.Replica, Pos: sound.Pos}), c.cutAt(y.step.At)
	if mine == nil || theirs == nil {
		return false
	} else if y.step.Kind == Applied {
		return c.hasUses(mine, y.key.name, y.step.At)
	}
	return mine.Contains(theirs) && !theirs.Has(sound.Dot)
}

// hasUses reports whether a cut has the events that a lineage applied to a key through some record.
// It reads them, since the pass may have thinned their steps.
func (c *comparison) hasUses(cut *history.Cut, key string, at history.Place) bool {
	for n := 1; ; n++ {
		e := c.kept(at)
		if e == nil {
			return true
		} else if e.Kind == history.Event && !cut.Has(e.Dot) {
			return false
		}
		if bits.OnesCount(uint(n)) == 1 { // a cut costs many records
			if all := c.cutAt(at); all == nil || cut.Contains(all) {
				return true
			}
		}
		previous := c.recall(key, at).At
		if previous == at {
			return true
		}
		at = previous
	}
}

// cutAt returns the events that a lineage had heard of at a record, or nil if that has expired.
func (c *comparison) cutAt(at history.Place) *history.Cut {
	if cut, known := c.cuts[at]; known {
		return cut
	}
	f := c.forest()
	if f == nil || f.At(at) == nil {
		return nil
	}
	progress, err := f.At(at).Log.ProgressAt(at.Pos)
	c.fail(err)
	if err != nil {
		return nil
	}
	if c.cuts == nil || len(c.cuts) == keptCuts {
		c.cuts = map[history.Place]*history.Cut{}
	}
	c.cuts[at] = progress.Cut.Filled()
	return c.cuts[at]
}

// keptCuts bounds the memory that cutAt takes.
const keptCuts = 4096

// follows reports whether a side had yet to hear of an event where its records begin, as far as its root's cut says.
func (c *comparison) follows(side int, dot history.Dot) bool {
	return c.sides[side].Lost == nil || !c.sides[side].Lost.Reaches(dot)
}

// sighted reports whether a drift or a repeat came after all that the other side has lost, whose records would then show the same.
func (c *comparison) sighted(side int, d drift, repeat bool) bool {
	other := c.sides[1-side]
	if c.unmatched {
		return false
	}
	if repeat {
		return c.follows(1-side, d.step.Dot) && (other.Root.Sight != Attached || other.Fresh(d.step.Dot))
	}
	sound := c.recall(d.key.name, d.step.At).At
	e, mine := c.kept(sound), c.cutAt(sound)
	switch {
	case e == nil || mine == nil:
		return false
	case other.Root.Sight == Attached:
		return e.Kind == history.Event && other.Fresh(e.Dot)
	case other.Lost == nil:
		return true
	case e.Kind == history.Event && other.Lost.Has(e.Dot):
		return false
	}
	return mine.Contains(other.Lost) && !other.Lost.Contains(mine)
}

// inherits reports whether a side's lineage holds a record.
func (c *comparison) inherits(side int, at history.Place) bool {
	f, now := c.forest(), c.sides[side].At
	return f != nil && f.At(now).Through(now.Pos, at)
}

func (c *comparison) restores(at history.Place) bool {
	f := c.forest()
	return f != nil && f.At(at) != nil && f.At(at).Begins == at
}

// startsApart reports whether two drifts are only what logs with no opening restore first found in a key.
func (c *comparison) startsApart(x, y drift) bool {
	bothRestore := c.restores(x.step.At) && c.restores(y.step.At) // then each has changed a snapshot
	return c.begins(0, x) && c.begins(1, y) && !bothRestore
}

func (c *comparison) begins(side int, d drift) bool {
	unwritten := d.left == 0 && d.step == d.key.first[side] && d.key.now[side].At.Replica == ""
	beforeAnyHash := c.sides[side].Stated == 0 || d.step.N < c.sides[side].Stated
	return unwritten && beforeAnyHash && c.sides[0].Root.At != c.sides[1].Root.At
}

// blame makes a split of a drift or a repeat.
func (c *comparison) blame(s *stretch, side int, d drift, repeat bool) *Split {
	split := &Split{Kind: Duplicate, Side: side, Keys: []string{d.key.name}, Witnessed: true}
	split.At[side] = d.step.At
	if d.step.Dot.Seq != 0 {
		split.ID = c.Origins.ID(d.step.Dot)
	}
	// The other side may have done the same before its records begin.
	sighted := s.blind && c.sighted(side, d, repeat)
	guessed := !sighted && d.key.start[1-side].assumed && c.sides[1-side].blind()
	c.provisional[split] = s.last && guessed
	if c.provisional[split] {
		c.alleged += [2]uint64{d.found - d.left, d.left - d.found}[side]
	}
	if k := d.key; !repeat && d.step.Kind == Seen && !c.recall(k.name, d.step.At).Known { // it has expired since the check was read
		split.Kind, split.Change = Earlier, d.found-d.left
	} else if !sighted && c.mayBeOlder(s, side, d, repeat, guessed) {
		split.Kind = Earlier
	} else if !repeat {
		c.place(split, d)
	}
	return split
}

// place makes a split the drift between two records, or Earlier if there is no first.
func (c *comparison) place(split *Split, d drift) {
	at, left := &split.At[split.Side], c.recall(d.key.name, d.step.At)
	split.Again = d.repeats()
	// The pass doesn't read a listing whose hash says nothing new, though it may be the first to show the drift.
	for left.Known && left.Hash == d.found && c.lists(left.At) {
		*at, split.ID, split.Again = left.At, history.ID{}, false
		left = c.recall(d.key.name, *at)
	}
	split.Kind = Earlier
	if left.Known {
		split.Kind, split.Change, split.Left = Drift, d.found-d.left, left.At
		split.Since[split.Side] = c.since(left.At, *at)
	}
}

// repeats reports whether the record that shows a drift is an event that came again.
func (d drift) repeats() bool { return d.step.Floats() && d.step.Dot.Seq != 0 }

// lists reports whether a record is a check or a restore.
func (c *comparison) lists(at history.Place) bool {
	e := c.kept(at)
	return e != nil && e.Kind != history.Event
}

// since places an earlier record of a lineage in the log of a later one: if it lies in another, at the restore.
func (c *comparison) since(earlier, later history.Place) history.Pos {
	f := c.forest()
	if f == nil || earlier.Replica == later.Replica {
		return earlier.Pos
	}
	life := f.At(later)
	if life == nil {
		return 0
	}
	for life.Source != nil && life.From.Replica == later.Replica {
		life = life.Source
	}
	if life.Base == later.Pos {
		return life.Base - 1
	}
	return life.Base
}

// mayBeOlder reports whether a drift or a repeat may be part of a difference from before the records.
// Guessed says that the other side's start in its key is only assumed.
func (c *comparison) mayBeOlder(s *stretch, side int, d drift, repeat, guessed bool) bool {
	k := d.key
	switch {
	case !s.last && (s.blind || guessed): // only the state hashes at the end could tell
		return true
	case s.blind && c.unmatched, s.loses(k):
		return true
	}
	startsApartUnexplained := k.start[0].differs(k.start[1]) && len(c.pair.on(k.name)) == 0 && c.blind()
	if startsApartUnexplained && (repeat || !c.sighted(side, d, false)) {
		return true
	}
	return !k.start[1-side].Known
}
