package judge

import (
	"slices"

	"example.com/splitpoint/history"
)

// Rule 1, for events: a record that the reducer doesn't give, two outcomes from the same inputs, and a skip.

// judgeMisapplied replays both records of an event, which leave the keys in apart different.
// It reports whether that has convicted one side from the same inputs.
func (c *comparison) judgeMisapplied(e *event, sameInputs bool, apart []string, v *verdicts) (convicted bool) {
	wrong := [2][]string{c.wrong(e, 0, sameInputs, v), c.wrong(e, 1, sameInputs, v)}
	for side, keys := range wrong {
		if len(keys) == 0 {
			continue
		}
		split := c.about(e, Misapplied, side, keys)
		c.unlisted(split, e, side)
		switch bothWrong := len(wrong[1-side]) > 0; {
		case bothWrong && (!sameInputs || len(apart) == 0):
			v.shared = append(v.shared, split)
		case !sameInputs:
			split.Witnessed = len(apart) > 0 && e.foundSameValues() && !c.stale(e) // under two payloads
			v.splits = append(v.splits, split)
		case !bothWrong && c.steady(e, 1-side):
			if _, borrowed := c.borrow(e.inputs[side][0], e.inputs[1-side][0]); borrowed {
				split.From = c.given(e.keys, e.inputs[1-side])
			}
			split.Witnessed, split.SameInputs = true, true
			v.splits = append(v.splits, split)
			return true
		}
	}
	return false
}

// judgeDisputed takes two outcomes from the same inputs, between which the reducer doesn't decide.
func (c *comparison) judgeDisputed(s *stretch, e *event, apart []string, v *verdicts) {
	if c.hidesInputs(s, e) {
		return
	}
	split := c.about(e, Disputed, Neither, apart)
	c.unlisted(split, e, 0)
	split.Witnessed, split.SameInputs = true, true
	v.splits = append(v.splits, split)
}

// hidesInputs reports whether two whole states only had the same hash when they took an event: other
// events had led to them, and one build of the reducer gives each side's outcome from its own state.
func (c *comparison) hidesInputs(s *stretch, e *event) bool {
	if !c.whole() || len(s.events) <= 1 || c.builds(e) {
		return false
	}
	return c.knows(e.inputs[0][0]) && c.knows(e.inputs[1][0]) && c.steady(e, 0) && c.steady(e, 1)
}

// foundSameValues reports whether both records of an event give the same values before it.
func (e *event) foundSameValues() bool {
	return !slices.ContainsFunc(slices.Concat(e.inputs[:]...), assumed) && slices.EqualFunc(e.inputs[0], e.inputs[1], value.equals)
}

// stale reports whether either side's record of an event may be a repeat.
func (c *comparison) stale(e *event) bool {
	return c.sides[0].Stale.Has(e.dot) || c.sides[1].Stale.Has(e.dot)
}

// wrong names the keys on which the reducer is seen not to give a side's record.
// A hash may hide state, so the other side's stands in for one that is lost only where both found that hash, and part.
func (c *comparison) wrong(e *event, side int, sameInputs bool, v *verdicts) []string {
	step := e.steps[side]
	if step.Sound && e.lists(side) || c.sides[side].Stale.Has(e.dot) { // a repeat rightly does nothing
		return nil
	}
	var keys []*key
	var inputs, outputs []value
	for i, output := range e.outputs(side) {
		if input := e.inputs[side][i]; input.Known && !input.assumed { // a blind lineage may not show one that its record doesn't list
			keys, inputs, outputs = append(keys, e.keys[i]), append(inputs, input), append(outputs, output)
		}
	}
	// What a record's own replay has shown holds against every lineage, and each time that a listing ends a copy of the pass.
	isItsOwn := step.Entry != nil && len(keys) == len(e.keys) && e.lists(side) && !c.whole()
	if isItsOwn && step.Entry.Reproduced.Load() {
		return nil
	} else if isItsOwn && len(keys) == 1 && c.isKnownWrong(step) {
		v.untried = true
		return names(keys)
	}
	if sameInputs && len(keys) == 1 && e.outputs(0)[0].differs(e.outputs(1)[0]) {
		inputs[0], _ = c.borrow(inputs[0], e.inputs[1-side][0])
	}
	expected := c.replay(step, keys, inputs)
	wrong := differing(keys, expected, outputs)
	reproduced := slices.EqualFunc(expected, outputs, value.equals)
	isInDoubt := lacked(expected) || len(wrong) == 0 && !rejected(expected)
	if !reproduced && isInDoubt && c.Unreplayed != nil {
		c.Unreplayed(step.At)
	}
	if rejected(expected) {
		return names(keys)
	}
	if v.untried = v.untried || !reproduced; isItsOwn && c.final { // matches are judged side by side, and mustn't depend on each other
		step.Entry.Reproduced.Store(reproduced)
		step.Entry.Refuted.Store(len(wrong) > 0 && !isInDoubt)
	}
	if len(wrong) > 0 && !sameInputs && c.doubts(e, side) {
		return nil
	}
	return wrong
}

// isKnownWrong reports whether a step's record needs no replay to be wrong. A judge whose stretches are kept as evidence takes only its own pass's word.
func (c *comparison) isKnownWrong(step *Step) bool {
	return step.Wrong || c.Judged == nil && step.Entry.Refuted.Load()
}

// doubts reports whether a side's record of a whole state is replayed from a snapshot that may be at fault itself.
// If the reducer has lost the other side too, it is the likelier fault, and is left to its trial.
func (c *comparison) doubts(e *event, side int) bool {
	if !c.whole() || !c.knows(e.inputs[1-side][0]) {
		return false
	}
	entry := c.entry(e.steps[side], e.steps[side].At)
	if entry == nil {
		return false
	}
	doubts, err := c.Replayer.Doubts(entry)
	c.fail(err)
	return doubts
}

func names(keys []*key) []string {
	names := make([]string, len(keys))
	for i, k := range keys {
		names[i] = k.name
	}
	return names
}

// steady reports whether the reducer gives a side's record time after time, so that it didn't by chance.
func (c *comparison) steady(e *event, side int) bool {
	inputs := slices.Clone(e.inputs[side])
	inputs[0], _ = c.borrow(inputs[0], e.inputs[1-side][0])
	for range 2 {
		if !slices.EqualFunc(c.replay(e.steps[side], e.keys, inputs), e.outputs(side), value.equals) {
			return false
		}
	}
	return true
}

// judgeBorrowed looks for the cause of a new difference on a side whose whole state is lost to replay, as after an
// earlier fault. If the stretch begins equal, the other side's state stands for it.
func (c *comparison) judgeBorrowed(s *stretch, v *verdicts) {
	if !c.whole() || len(s.keys) != 1 || !s.novel || len(v.splits)+len(v.shared) > 0 {
		return
	}
	k := s.keys[0]
	for side, steps := range s.steps {
		state, borrowed := c.borrow(k.start[side], k.start[1-side])
		for i := 0; i < len(steps) && borrowed; i++ {
			step, e := steps[i], c.byDot[steps[i].Dot]
			if step.Kind != Applied || step.Use(k.name) == nil || !state.equals(found(step, step.Use(k.name))) {
				break
			}
			after := c.replay(step, s.keys, []value{state})[0]
			isWrong := after.differs(left(step, step.Use(k.name))) && c.inRange(e)
			if isWrong && e.applied(1-side) && !c.stale(e) && c.reproduces(e, 1-side) {
				split := c.about(e, Misapplied, side, names(s.keys))
				split.From, v.splits = c.given(s.keys, []value{state}), append(v.splits, split)
			}
			state = after
			if !after.equals(left(step, step.Use(k.name))) {
				break
			}
		}
	}
}

func (c *comparison) judgeSkip(s *stretch, e *event, side int, v *verdicts) {
	other := 1 - side
	changed := differing(e.keys, e.inputs[other], e.outputs(other))
	// It is tried on what the lineage held when it went on without it, which a later match or a thinning may have moved past.
	inputs, keys := slices.Clone(e.inputs[side]), changed
	for i, k := range e.keys {
		at, from := e.steps[side].At, inputs[i].step
		mayBeLater := from == nil || from.Thinned != nil || from.N >= e.steps[side].N
		if at != c.sides[side].Root.At && mayBeLater {
			if left := (value{Value: c.recall(k.name, at)}); left.Known && !left.equals(inputs[i]) {
				inputs[i] = left
			}
		}
	}
	if !slices.EqualFunc(inputs, e.inputs[other], value.equals) {
		// A key that a blind side never shows is no reason to give up on the others.
		own := slices.Clone(inputs)
		for i := range inputs {
			if !inputs[i].Known && !c.whole() {
				inputs[i] = e.inputs[other][i]
			}
		}
		keys = differing(e.keys, own, c.replay(e.steps[other], e.keys, inputs))
	}
	split := c.about(e, Skip, side, keys)
	if at := split.At[side]; at != c.sides[side].Root.At && c.forest() != nil && c.forest().At(at) != nil && c.forest().At(at).Begins != at {
		if descendant := c.entry(nil, at); descendant != nil && descendant.Kind == history.Event {
			split.Descendant = c.Origins.ID(descendant.Dot)
		}
	}
	split.Witnessed = len(changed) > 0
	if len(keys) == 0 {
		v.hypothetical = v.hypothetical || s.last
		if !s.last {
			split.Keys, v.shared = changed, append(v.shared, split)
		}
	} else {
		inputs[0], _ = c.borrow(inputs[0], e.inputs[other][0])
		split.From, v.splits = c.given(e.keys, inputs), append(v.splits, split)
	}
	// Had it applied the event, it might have got it just as wrong.
	if wrong := c.wrong(e, other, false, v); len(wrong) > 0 {
		v.shared = append(v.shared, c.about(e, Misapplied, other, wrong))
	}
}
