package judge

import "slices"

// verdicts collects what one stretch shows.
type verdicts struct {
	splits []*Split
	shared []*Split // faults that count only if nothing else explains an unequal end
	// hypothetical says that the end was constructed, and differs by what a build or a skipped event would do to inputs that it never had.
	hypothetical bool
	// untried says that the reducer wasn't seen to give some record, so it says nothing of what another would find.
	untried bool
}

func (v *verdicts) any() bool { return len(v.splits)+len(v.shared) > 0 }

// judge finds a stretch's splits by the rules of the package comment, and moves its keys to its end.
func (c *comparison) judge(s *stretch) {
	drifts := c.walkBoth(s)
	unequal := s.unequal()
	s.novel = slices.ContainsFunc(s.keys, c.novel)

	var v verdicts
	for _, e := range s.events {
		c.judgeEvent(s, e, unequal, &v) // rule 1 for events, and rule 2
	}
	c.forgetAssumedEnds(s, &v)
	faulty := v.any()
	if c.sight() == Gapped {
		c.keepWrongChanges(&v)
	} else {
		c.judgeFloats(s, drifts, &v) // rule 1 for repeats and drifts
		if unequal && !c.unmatched {
			unequal = c.judgeUnequalEnd(s, &v) // rule 3
		}
		c.dropUnseenEarlier(&v)
		if unequal && !s.blind { // rules 1 and 2 again, on inputs that the records don't give
			c.judgeUnlisted(s, &v)
			c.judgeBorrowed(s, &v)
		}
		c.setAside(drifts, &v)
	}
	s.forgetHypotheticalEnds(&v)
	earlier, spread := c.assess(s, &v, make([]*Incident, 0, 4)) // so few stay on the stack
	harm := c.judgeShared(s, &v, earlier, spread)               // rule 4

	c.follow(s, &v, earlier, harm, unequal)
	c.setAsideOutOfRange(s, &v)
	c.report(s, faulty || v.untried || v.any())
	c.leave(s)
}

// judgeEvent holds the two records of an event against each other, and against the reducer.
func (c *comparison) judgeEvent(s *stretch, e *event, unequal bool, v *verdicts) {
	for side := range e.steps {
		if e.applied(side) {
			continue
		}
		skipped := e.steps[side] != nil && e.applied(1-side)
		if !skipped || c.unmatched {
			return
		}
		if !s.blind || c.follows(side, e.dot) {
			c.judgeSkip(s, e, side, v)
		}
		return
	}
	c.recallUnlisted(e)
	samePayload := e.steps[0].Payload == e.steps[1].Payload
	alike := samePayload && e.foundSameValues()
	sameInputs := alike && !c.stale(e)
	apart := differing(e.keys, e.outputs(0), e.outputs(1))
	twins, alone := alike && len(apart) == 0, len(s.events) == 1 && !s.last
	if twins && (!unequal || alone) { // they are clean under every reducer
		return
	}
	if c.mayClear(s) && c.Clears(e.steps[0].At) && c.Clears(e.steps[1].At) {
		return
	}
	convicted := c.judgeMisapplied(e, sameInputs, apart, v)
	switch {
	case convicted:
	case c.rejectedLate(e):
		c.judgeLateRejection(e, v)
	case sameInputs && len(apart) > 0:
		c.judgeDisputed(s, e, apart, v)
	case !samePayload && !c.onlyBuildsDiffer(e):
		c.judgeContent(s, e, v)
	case unequal && c.builds(e):
		c.judgeBuilds(s, e, v)
	}
}

// mayClear reports whether a stretch's records can go without a replay, if the judge Clears them.
func (c *comparison) mayClear(s *stretch) bool { return (!s.last || c.Hasty) && !s.novel }

// judgeUnequalEnd looks for the events whose order matters, and reports whether the stretch still ends unequal.
// If a constructed end has a difference left over, it is constructed again on all the keys.
func (c *comparison) judgeUnequalEnd(s *stretch, v *verdicts) (unequal bool) {
	faults, narrow := len(v.splits), s.narrow
	c.judgeOrder(s, v)
	if !narrow || !s.constructed || len(c.unexplained(s, v)) == 0 {
		return true
	}
	c.reconstruct(s)
	v.splits = v.splits[:faults]
	if !s.unequal() {
		return false
	}
	c.judgeOrder(s, v)
	return true
}

// keepWrongChanges drops all but the misapplied events that changed something.
// After a gap any event may be a repeat, and any difference older.
func (c *comparison) keepWrongChanges(v *verdicts) {
	changes := func(u Use) bool { return u.Before != u.After }
	v.shared = nil
	v.splits = slices.DeleteFunc(v.splits, func(split *Split) bool {
		return split.Kind != Misapplied || !slices.ContainsFunc(c.byDot[c.Origins.Dot(split.ID)].steps[split.Side].Uses, changes)
	})
}

// dropUnseenEarlier drops what may have come before the other side's records. That counts only by the difference that it is seen to leave.
func (c *comparison) dropUnseenEarlier(v *verdicts) {
	if c.blind() {
		unseen := func(split *Split) bool { return split.Kind == Earlier && split.Change == 0 }
		v.splits, v.shared = slices.DeleteFunc(v.splits, unseen), slices.DeleteFunc(v.shared, unseen)
	}
}

// report tells Judged of a stretch.
func (c *comparison) report(s *stretch, suspect bool) {
	switch {
	case c.Judged == nil:
	case suspect:
		c.Judged(s.steps)
	default:
		c.Judged([2][]*Step{})
	}
}

func (c *comparison) sight() Sight { return max(c.sides[0].Root.Sight, c.sides[1].Root.Sight) }

func (c *comparison) blind() bool {
	return c.sides[0].blind() || c.sides[1].blind()
}
