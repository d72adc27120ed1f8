package judge

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// Earlier releases stored more numbers as doubles: see canon.Rounding. Beside a record of another rule, such a number
// counts as equal to any that rounds to it. A state hash that follows records of another rule, differs from them and
// lists no values is refused as `earlier`. So is a whole number beside its own nearest double, since it was rounded
// only if it was written with a fraction or an exponent.

// excuse changes the kind of a split that lies between records of two rules: to Rounding if
// the rounded numbers are all that differs, and to Earlier if the records can't tell.
func (c *comparison) excuse(s *Split) {
	switch {
	case s.Kind == Drift && len(s.Keys) == 0:
		if shown := c.kept(s.Shown()); shown != nil && shown.Rounding != canon.All && mixed(shown, c.hashedFrom(s.Shown(), s.Since[s.Side])) {
			s.Kind, s.Rounded = Earlier, true
		}
	case s.Kind == Drift:
		if left, shown := c.kept(s.Left), c.kept(s.Shown()); mixed(left, shown) && left.Change(s.Keys[0]) != nil {
			if found, known := c.foundFrom(s); !known {
				s.Kind, s.Rounded = Earlier, true
			} else if max(left.Rounding, shown.Rounding).Alike(left.Change(s.Keys[0]).After, found) {
				s.Kind = Rounding
			} else if mayBeRounded(left, shown, left.Change(s.Keys[0]).After, found) {
				s.Kind, s.Rounded = Earlier, true
			}
		}
	case s.Kind == Content || s.Kind == Misapplied || s.Kind == Disputed:
		x, y := c.kept(s.At[0]), c.kept(s.At[1])
		if !mixed(x, y) || !mayBeRounded(x, y, x.Payload, y.Payload) {
			return
		}
		alike := func(equal func(a, b []byte) bool) bool {
			sameChange := func(x, y history.Change) bool {
				return x.Key == y.Key && equal(x.Before, y.Before) && equal(x.After, y.After)
			}
			return equal(x.Payload, y.Payload) && (s.Kind == Content || slices.EqualFunc(x.Changes, y.Changes, sameChange))
		}
		rounding := max(x.Rounding, y.Rounding)
		misled := s.Side != Neither && c.kept(s.Shown()).Rounding == rounding && !bytes.Equal(x.Payload, y.Payload) // the reducer wasn't given what the replica was
		if alike(rounding.Alike) {
			s.Kind = Rounding
		} else if misled || alike(func(a, b []byte) bool { return mayBeRounded(x, y, a, b) }) {
			s.Kind, s.Rounded = Earlier, true
		}
	}
}

// foundFrom returns the value that a key has drifted to. If only a hash showed it, the key's next use has it.
func (c *comparison) foundFrom(s *Split) (value []byte, known bool) {
	e, key := c.kept(s.Shown()), s.Keys[0]
	if e.Kind != history.Event && !e.Extra.Listed {
		steps := c.sides[s.Side].Steps
		shown := slices.IndexFunc(steps, func(step *Step) bool { return step.At == s.Shown() })
		next := slices.IndexFunc(steps[shown+1:], func(step *Step) bool { return step.At != s.Shown() && step.Use(key) != nil })
		if next < 0 {
			return nil, false
		}
		e = c.kept(steps[shown+1+next].At)
	}
	switch {
	case e == nil || e.Change(key) == nil:
		return nil, e != nil && e.Kind != history.Event && e.Extra.Listed
	case e.Kind == history.Event:
		return e.Change(key).Before, true
	}
	return e.Change(key).After, true
}

func mixed(x, y *timeline.Entry) bool { return x != nil && y != nil && x.Rounding != y.Rounding }

// mayBeRounded compares a value of x with one of y, which has another rule.
func mayBeRounded(x, y *timeline.Entry, own, other []byte) bool {
	if x.Rounding > y.Rounding {
		return x.Rounding.MayRoundTo(other, own)
	}
	return y.Rounding.MayRoundTo(own, other)
}

// hashedFrom returns the record that the hash of a check or restore goes on from, or nil.
func (c *comparison) hashedFrom(at history.Place, since history.Pos) *timeline.Entry {
	life := c.forest().At(at)
	previous := history.Place{Replica: at.Replica, Pos: since}
	if life.Base == at.Pos && life.Source != nil {
		if from := c.kept(life.From); from != nil && from.Kind != history.Event || life.From.Replica != at.Replica {
			previous = life.From
		}
	}
	if e := c.kept(previous); e != nil && e.Kind != history.Event {
		return e
	}
	return c.kept(life.Root().Place(min(life.Root().Base+1, life.Root().End)))
}

// kept returns nil unless there is a record at the place, and it hasn't expired.
func (c *comparison) kept(at history.Place) *timeline.Entry {
	f := c.forest()
	if f == nil || at.Pos == 0 {
		return nil
	}
	if log, err := f.Log(at.Replica); err != nil || len(log.Lacks(at.Pos, at.Pos)) > 0 {
		return nil
	}
	return c.entry(nil, at)
}
