package judge

import "slices"

// A key may come to differ with no split of its own. If its stretch has one difference and no other fault, that one spread to it.
// Otherwise each difference is traced: a side's events are replayed without it, and it reaches the keys that then end otherwise.
// Where replay can't say, the key is that difference's damage all the same, but doubted.

// share is the keys that a difference has spread to in a stretch.
type share struct{ proved, doubted []string }

// difference is one of a stretch's splits, or an incident from before it.
type difference struct {
	split    *Split
	incident *Incident
}

// shareOut says which of a stretch's differences answer for the keys that have come to differ.
func (c *comparison) shareOut(s *stretch, v *verdicts, earlier []*Incident, keys []string) map[difference]share {
	missed := c.missed(v.splits)
	if len(keys)+len(missed) == 0 {
		return nil
	}
	all := differences(earlier, v.splits)
	if len(all) == 1 && len(v.shared) == 0 && !slices.ContainsFunc(earlier, (*Incident).hasDoubts) {
		return map[difference]share{all[0]: {proved: keys}}
	}
	shares, reached := map[difference]share{}, map[string]bool{}
	for _, d := range all {
		shares[d] = c.shareOf(s, d, keys, missed)
		for _, name := range slices.Concat(shares[d].proved, shares[d].doubted) {
			reached[name] = true
		}
	}
	// Lineages that end unequal must keep a split that hasn't healed.
	strays := slices.DeleteFunc(slices.Clone(keys), func(name string) bool { return reached[name] })
	for d, got := range shares {
		shares[d] = share{got.proved, append(got.doubted, strays...)}
	}
	return shares
}

// missed returns the keys that have come to differ because an event passed them over. They keep whatever had spread to them.
func (c *comparison) missed(splits []*Split) (keys []string) {
	for _, split := range splits {
		if split.Kind != Misapplied {
			continue
		}
		for _, name := range split.Unlisted[split.Side] {
			if _, named := slices.BinarySearch(split.Keys, name); named && c.novel(c.keys[name]) {
				keys = append(keys, name)
			}
		}
	}
	return keys
}

// differences lists those that can spread. One with no cause yields to any incident that has one.
func differences(earlier []*Incident, splits []*Split) (all []difference) {
	allFaint := !slices.ContainsFunc(earlier, func(i *Incident) bool { return !i.faint() })
	for _, incident := range earlier {
		if allFaint || !incident.faint() {
			all = append(all, difference{incident: incident})
		}
	}
	for _, split := range splits {
		all = append(all, difference{split: split})
	}
	return all
}

// shareOf picks the keys in which a difference's trail ends, on either side. Those that were missed have a cause, so they take a proof.
func (c *comparison) shareOf(s *stretch, d difference, keys, missed []string) (got share) {
	var trails [2]trail
	for side := range trails {
		if d.split != nil {
			trails[side] = c.traceSplit(s, side, d.split)
		} else {
			trails[side] = c.traceIncident(s, side, d.incident)
		}
	}
	for i, name := range slices.Concat(keys, missed) {
		k, hasACause := c.keys[name], i >= len(keys)
		switch {
		case trails[0][k].Known || trails[1][k].Known:
			got.proved = append(got.proved, name)
		case hasACause:
		case trails[0].has(k) || trails[1].has(k):
			got.doubted = append(got.doubted, name)
		}
	}
	return got
}

// trail has what one side would hold without a difference, in each key where that may be something else. It may be unknown.
type trail map[*key]value

// unknownIn returns a trail that says nothing of some keys' values.
func (c *comparison) unknownIn(s *stretch, keys []string) trail {
	t := trail{}
	for _, name := range keys {
		if k := c.keys[name]; k != nil && k.stretch == s {
			t[k] = value{}
		}
	}
	return t
}

// traceIncident has a side begin a stretch with the other's values in an incident's keys.
func (c *comparison) traceIncident(s *stretch, side int, incident *Incident) trail {
	t := c.unknownIn(s, incident.Damage)
	for k := range t {
		if !incident.doubts(k.name) {
			t[k] = k.start[1-side]
		}
	}
	return c.traceSteps(s, side, s.steps[side], t)
}

// traceSplit has a side go on as if it hadn't made a fault. A split that isn't one step of one side leaves its keys unknown throughout.
func (c *comparison) traceSplit(s *stretch, side int, split *Split) trail {
	t, steps := c.unknownIn(s, slices.Concat(split.Keys, split.spoils)), s.steps[side]
	if split.Kind != Misapplied && split.Kind != Duplicate && split.Kind != Drift {
		return c.traceSteps(s, side, steps, t)
	} else if side != split.Side {
		return nil
	}
	isItsRecord := func(step *Step) bool { return step.At == split.At[side] && step.Kind != Skipped }
	at := slices.IndexFunc(steps, isItsRecord)
	if at < 0 {
		return c.traceSteps(s, side, steps, t)
	}
	if split.Kind == Misapplied {
		e := c.byDot[steps[at].Dot]
		for i, right := range c.replay(steps[at], e.keys, e.inputs[side]) {
			if _, wrong := t[e.keys[i]]; wrong {
				t[e.keys[i]] = right
			}
		}
		return c.traceSteps(s, side, steps[at+1:], t)
	}
	for k := range t {
		t[k] = value{Value: c.recall(k.name, split.At[side])}
	}
	for at < len(steps) && steps[at].Floats() && isItsRecord(steps[at]) { // a repeat or a check is a step for each key
		at++
	}
	return c.traceSteps(s, side, steps[at:], t)
}

// traceSteps takes a trail through some of a side's steps, and returns it.
func (c *comparison) traceSteps(s *stretch, side int, steps []*Step, t trail) trail {
	held := map[*key]value{} // what the last event on each key really left
	for _, step := range steps {
		e := c.byDot[step.Dot]
		switch {
		case len(t) == 0:
			return t
		case step.Kind == Repeated: // nothing here says what else it read
			t[c.keys[step.Uses[0].Key]] = value{}
		case step.Kind != Applied || !c.counts(s, step):
		case slices.ContainsFunc(e.keys, t.has):
			c.traceEvent(s, side, e, t, held)
		}
	}
	return t
}

func (t trail) has(k *key) bool {
	_, has := t[k]
	return has
}

// traceEvent takes a trail through an event that lists one of its keys.
func (c *comparison) traceEvent(s *stretch, side int, e *event, t trail, held map[*key]value) {
	step, supposed := e.steps[side], slices.Clone(e.inputs[side])
	for i, k := range e.keys {
		changedSince := held[k].differs(supposed[i])
		switch {
		case s.blind || s.constructed || changedSince: // the recorded inputs aren't those that led to the end
			supposed[i] = value{}
		case t.has(k):
			supposed[i] = t[k]
		}
	}
	without := c.replay(step, e.keys, supposed)
	if wroteBeyond(without) {
		clear(without)
	}
	with, recorded := c.replay(step, e.keys, e.inputs[side]), e.outputs(side)
	for i, k := range e.keys {
		held[k] = recorded[i]
		right := with[i].equals(recorded[i])
		switch {
		case !right && t.has(k) && step.Use(k.name) == nil: // it passed the key over
		case !right: // nobody can say what a bug does from another input
			t[k] = value{}
		case with[i].equals(without[i]):
			delete(t, k)
		default:
			t[k] = without[i]
		}
	}
}
