package judge

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// The first release stored whole numbers past 63 bits, and long fractions, as doubles. In its runs, which
// their epochs tell apart and which include what it left in a spool, such a number counts as equal to any
// that rounds to it. A later state hash that differs from those records and lists no values is refused as
// `earlier`. So is a whole number of 64 bits beside its own nearest double, since the first release rounded
// it only if it was written with a fraction or an exponent.

// excuse changes the kind of a split that lies between records of the first release
// and later ones: to Rounding if its rounded numbers are all that differs, and to
// Earlier if the records can't tell.
func (c *comparison) excuse(s *Split) {
	switch {
	case s.Kind == Drift && len(s.Keys) == 0:
		if shown := c.kept(s.Shown()); shown != nil && !shown.Rounded && c.followsRounded(s.Shown(), s.Since[s.Side]) {
			s.Kind, s.Rounded = Earlier, true
		}
	case s.Kind == Drift:
		if left := c.kept(s.Left); mixed(left, c.kept(s.Shown())) && left.Change(s.Keys[0]) != nil {
			if found, known := c.foundFrom(s); !known {
				s.Kind, s.Rounded = Earlier, true
			} else if canon.RoundAlike(left.Change(s.Keys[0]).After, found) {
				s.Kind = Rounding
			} else if mayBeRounded(left, left.Change(s.Keys[0]).After, found) {
				s.Kind, s.Rounded = Earlier, true
			}
		}
	case s.Kind == Content || s.Kind == Misapplied || s.Kind == Disputed:
		x, y := c.kept(s.At[0]), c.kept(s.At[1])
		if !mixed(x, y) || !mayBeRounded(x, x.Payload, y.Payload) {
			return
		}
		alike := func(equal func(a, b []byte) bool) bool {
			sameChange := func(x, y history.Change) bool {
				return x.Key == y.Key && equal(x.Before, y.Before) && equal(x.After, y.After)
			}
			return equal(x.Payload, y.Payload) && (s.Kind == Content || slices.EqualFunc(x.Changes, y.Changes, sameChange))
		}
		misled := s.Side != Neither && c.kept(s.Shown()).Rounded && !bytes.Equal(x.Payload, y.Payload) // the reducer wasn't given what the replica was
		if alike(canon.RoundAlike) {
			s.Kind = Rounding
		} else if misled || alike(func(a, b []byte) bool { return mayBeRounded(x, a, b) }) {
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

func mixed(x, y *timeline.Entry) bool { return x != nil && y != nil && x.Rounded != y.Rounded }

// mayBeRounded compares a value of x with one of a record from the other side of the upgrade.
func mayBeRounded(x *timeline.Entry, own, other []byte) bool {
	if x.Rounded {
		return canon.MayRoundTo(other, own)
	}
	return canon.MayRoundTo(own, other)
}

// followsRounded reports whether a check or restore may be the first to hash values that were stored rounded.
func (c *comparison) followsRounded(at history.Place, since history.Pos) bool {
	life := c.forest().At(at)
	previous := history.Place{Replica: at.Replica, Pos: since}
	if life.Base == at.Pos && life.Source != nil {
		if from := c.kept(life.From); from != nil && from.Kind != history.Event || life.From.Replica != at.Replica {
			previous = life.From
		}
	}
	if e := c.kept(previous); e != nil && e.Kind != history.Event {
		return e.Rounded
	}
	first := c.kept(life.Root().Place(min(life.Root().Base+1, life.Root().End)))
	return first != nil && first.Rounded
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
