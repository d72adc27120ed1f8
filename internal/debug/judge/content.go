package judge

import (
	"bytes"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// Rule 2: an id with two payloads, whose effects differ. Two builds of the reducer are contrasted in the same way.

// judgeContent takes an event whose payloads differ.
func (c *comparison) judgeContent(s *stretch, e *event, v *verdicts) {
	if split := c.contrast(e, Content); split != nil {
		v.splits, e.altered = append(v.splits, split), true
	} else {
		v.hypothetical = v.hypothetical || s.last
	}
}

// judgeBuilds takes an event that two builds applied, in a stretch that ends unequal.
func (c *comparison) judgeBuilds(s *stretch, e *event, v *verdicts) {
	// Their fault would be shared, and so would count only for a key that has just come to differ.
	if !s.novel && !s.last {
		v.untried = true
		return
	}
	// Whichever build is wrong, its record must show it: so they must part from each side's inputs.
	if split := c.contrast(e, Disputed); split != nil && len(c.apart(e, e.inputs[0])) > 0 && len(c.apart(e, e.inputs[1])) > 0 {
		v.shared = append(v.shared, split)
	} else {
		v.hypothetical = v.hypothetical || s.last
	}
}

// rejectedLate reports whether both sides had one payload, and a record of it is a replay.LateRejection.
func (c *comparison) rejectedLate(e *event) bool {
	if e.steps[0].Payload == e.steps[1].Payload { // such a record's has more, so two that are equal change nothing in any order
		return false
	}
	x, y := c.entry(e.steps[0], e.steps[0].At), c.entry(e.steps[1], e.steps[1].At)
	if x == nil || y == nil {
		return false
	}
	a, aLate := replay.AsLateRejection(x.Record)
	b, bLate := replay.AsLateRejection(y.Record)
	return (aLate || bLate) && bytes.Equal(a.Payload, b.Payload)
}

// judgeLateRejection takes such an event. If the other side applied it, that may explain an unequal end. If not, it has no part in the order.
func (c *comparison) judgeLateRejection(e *event, v *verdicts) {
	applied := len(differing(e.keys, e.inputs[0], e.outputs(0)))+len(differing(e.keys, e.inputs[1], e.outputs(1))) > 0
	if e.altered = !applied; !applied {
		return
	}
	if split := c.contrast(e, Disputed); split != nil {
		v.shared = append(v.shared, split)
	}
}

// mayHavePreceded reports whether a side recorded its rejection of an event late, and didn't read what another event left.
func (c *comparison) mayHavePreceded(e, other *event) bool {
	if !c.rejectedLate(e) {
		return false
	}
	for side, step := range e.steps {
		own, theirs := c.entry(step, step.At), c.entry(other.steps[side], other.steps[side].At)
		if own == nil || theirs == nil {
			return false
		}
		if rejection, late := replay.AsLateRejection(own.Record); late && other.steps[side].N < step.N && !rejection.ReadOutputsOf(theirs.Record) {
			return true
		}
	}
	return false
}

// builds reports whether different builds of the reducer applied an event.
func (c *comparison) builds(e *event) bool {
	x, y := c.entry(e.steps[0], e.steps[0].At), c.entry(e.steps[1], e.steps[1].At)
	return x != nil && y != nil && x.Build() != y.Build()
}

// onlyBuildsDiffer reports whether two builds applied an event, and each does the same with the other's payload as with its own.
func (c *comparison) onlyBuildsDiffer(e *event) bool {
	if c.whole() || !c.builds(e) {
		return false
	}
	for side, step := range e.steps {
		own, other := c.entry(step, step.At), c.entry(e.steps[1-side], e.steps[1-side].At)
		swapped := *own.Record
		swapped.Payload = other.Payload
		theirs := c.replayEntry(&timeline.Entry{Record: &swapped, Log: own.Log, Dot: own.Dot, Rounding: own.Rounding}, e.keys, e.inputs[side])
		if !slices.EqualFunc(c.replayEntry(own, e.keys, e.inputs[side]), theirs, value.equals) {
			return false
		}
	}
	return true
}

// contrast replays both records of an event on each side's inputs, and returns a split if their effects differ.
func (c *comparison) contrast(e *event, kind Kind) *Split {
	first := 0
	if ComparePlaces(e.steps[0].At, e.steps[1].At) > 0 {
		first = 1
	}
	for _, inputs := range [][]value{e.inputs[first], e.inputs[1-first]} {
		if keys := c.apart(e, inputs); len(keys) > 0 {
			split := c.about(e, kind, Neither, keys)
			split.From, split.Witnessed = c.given(e.keys, inputs), true
			for _, key := range c.apart(e, e.inputs[1-first]) {
				split.spoils = append(split.spoils, strings.Clone(key))
			}
			return split
		}
	}
	return nil
}

// apart names the keys on which the two records of an event have different effects, from some inputs.
func (c *comparison) apart(e *event, inputs []value) []string {
	x, y := c.replay(e.steps[0], e.keys, inputs), c.replay(e.steps[1], e.keys, inputs)
	if rejected(x) != rejected(y) { // a record stands for its payload's effect, but only on its own inputs
		side, replayed := 0, y
		if rejected(y) {
			side, replayed = 1, x
		}
		if !slices.EqualFunc(inputs, e.inputs[side], value.equals) {
			return nil
		}
		return differing(e.keys, e.outputs(side), replayed)
	}
	keys := differing(e.keys, x, y)
	if len(keys) == 0 && slices.EqualFunc(e.inputs[0], e.inputs[1], value.equals) && !slices.ContainsFunc(x, func(v value) bool { return v.Known }) {
		return differing(e.keys, e.outputs(0), e.outputs(1))
	}
	return keys
}
