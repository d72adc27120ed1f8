package listing

import (
	"cmp"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// A listing sets aside the splits that expectations wholly explain, before it chooses any. So a real fault is listed
// as if they weren't there, though it shares their key and their incident. The pass and the marks know nothing of this.
//
// A split is explained if all that it shows lies at the paths of some rules whose build has a part in it:
//
//   - two outcomes from the same inputs differ only there, and just one side ran that build;
//   - from other inputs, the record and the reducer differ only there, and a side ran that build, or it began their difference;
//   - a drift changed only that, on a replica that ran the build, or loaded a snapshot of one that did.

// Expected is the first of a room's splits that one expectation explains.
type Expected struct {
	// Split has no key or value, and isn't proved. Its healing is that of them all.
	Split       *report.Culprit
	Build, Path string
}

// explanation is what was last made of a finding.
type explanation struct {
	rule      *expected.Rule // nil if it isn't expected
	sightings int
	witnesses int // the sightings from the same inputs
}

// holdsFor reports whether a finding is as it was explained. Only a witness can take a rule away, but any sighting may
// bring one, and a later event may name the build of a restore that has drifted.
func (x explanation) holdsFor(found *finding.Finding) bool {
	if x.rule == nil {
		return x.sightings == len(found.Sightings) && found.Kind != judge.Drift
	}
	return x.witnesses == len(witnessesOf(found))
}

func witnessesOf(found *finding.Finding) (witnesses []finding.Sighting) {
	for _, s := range found.Sightings {
		if s.SameInputs {
			witnesses = append(witnesses, s)
		}
	}
	return witnesses
}

// setAsideExpected returns the findings that no expectation explains, and keeps the others in the lister.
func (r *lister) setAsideExpected(all []*finding.Finding) ([]*finding.Finding, error) {
	if len(r.Expected) == 0 {
		return all, nil
	}
	known := r.listed.explained
	r.listed.explained = make(map[finding.Identity]explanation, len(all))
	for _, found := range slices.SortedFunc(slices.Values(all), r.compareAges) { // one may rest on an older
		split := found.Named()
		x, isKnown := known[found.ListedAs()]
		if !isKnown || !x.holdsFor(split) {
			rule, err := r.explain(split)
			if err != nil {
				return nil, err
			}
			x = explanation{rule, len(split.Sightings), len(witnessesOf(split))}
		}
		if r.listed.explained[found.ListedAs()] = x; x.rule != nil {
			r.excused = append(r.excused, found)
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(found *finding.Finding) bool { return r.ruleFor(found) != nil }), nil
}

// ruleFor returns the one that explains a finding, or nil.
func (r *lister) ruleFor(found *finding.Finding) *expected.Rule {
	return r.listed.explained[found.ListedAs()].rule
}

// explain asks each pair of records from the same inputs or, with no such, any pair.
func (r *lister) explain(found *finding.Finding) (rule *expected.Rule, err error) {
	if found.Kind == judge.Drift || found.Kind == judge.UnequalStart {
		return r.explainDrift(found)
	} else if found.Kind != judge.Misapplied && found.Kind != judge.Disputed {
		return nil, nil
	}
	for _, witness := range witnessesOf(found) {
		if rule, err = r.explainOutcomes(witness); rule == nil {
			return nil, err
		}
	}
	for i := 0; i < len(found.Sightings) && rule == nil && err == nil; i++ {
		rule, err = r.explainOutcomes(found.Sightings[i])
	}
	return rule, err
}

// rulesAt returns those that still held when a record was made.
func (r *lister) rulesAt(e *timeline.Entry) expected.Set {
	given := e.Log.GivenAt(e)
	return r.Expected.Where(func(rule expected.Rule) bool { return !given.After(rule.Until) })
}

// explainOutcomes is for two records of one event.
func (r *lister) explainOutcomes(s finding.Sighting) (rule *expected.Rule, err error) {
	var records [2]*timeline.Entry
	for side, at := range s.At {
		if records[side], err = r.Retained(at); records[side] == nil || records[side].ID != s.ID || records[side].Whole() {
			return nil, err
		}
	}
	x, y := records[0], records[1]
	rules := r.rulesAt(x).Where(func(rule expected.Rule) bool {
		ranIt := facts.Count(x.Build() == rule.Build) + facts.Count(y.Build() == rule.Build)
		return ranIt == 1 || !s.SameInputs && (ranIt == 2 || r.began(s.Incident, rule.Build))
	})
	var differences []expected.Pair
	switch {
	case len(rules) == 0:
	case s.SameInputs:
		differences = outcomesOf(x.Record, y.Record)
	case s.Kind == judge.Misapplied:
		differences, err = r.errorsOf(records[s.Side], records[1-s.Side], s.Keys)
	default:
		differences, err = r.contrast(records, s.From)
	}
	rule, _ = rules.Explain(differences...)
	return rule, err
}

// outcomesOf pairs what two records left. A key that one doesn't list is taken to be as the other found it.
func outcomesOf(x, y *history.Record) (pairs []expected.Pair) {
	for _, c := range x.Changes {
		pairs = append(pairs, expected.Pair{Key: c.Key, X: c.After, Y: cmp.Or(y.Change(c.Key), &history.Change{After: c.Before}).After})
	}
	for _, c := range y.Changes {
		if x.Change(c.Key) == nil {
			pairs = append(pairs, expected.Pair{Key: c.Key, X: c.Before, Y: c.After})
		}
	}
	return pairs
}

// errorsOf pairs what a record left with what the reducer gives. For a wrong key that it doesn't list, the peer's
// record stands for the reducer. It returns nothing if either can't say.
func (r *lister) errorsOf(wrong, peer *timeline.Entry, keys []string) (pairs []expected.Pair, _ error) {
	after, err := r.Replayer.Apply(wrong, replay.Before(wrong))
	for i, v := range after {
		if v.Status != replay.Sure {
			return nil, err
		}
		pairs = append(pairs, expected.Pair{Key: wrong.Changes[i].Key, X: wrong.Changes[i].After, Y: v.Seen})
	}
	for _, key := range keys {
		if c := peer.Change(key); wrong.Change(key) == nil && c == nil {
			return nil, err
		} else if wrong.Change(key) == nil {
			pairs = append(pairs, expected.Pair{Key: key, X: c.Before, Y: c.After})
		}
	}
	return pairs, err
}

// contrast pairs what two builds make of an event, from one state. It returns nothing if a replay is unknown.
func (r *lister) contrast(records [2]*timeline.Entry, from []judge.Given) (pairs []expected.Pair, _ error) {
	keys, before := make([]string, len(from)), make([]replay.Value, len(from))
	for i := range from {
		keys[i], before[i] = from[i].Key, from[i].Load()
	}
	var after [2][]replay.Value
	for side, e := range records {
		var err error
		after[side], err = r.Replayer.Apply(replay.Rekey(e, keys), before)
		if err != nil || slices.ContainsFunc(after[side], func(v replay.Value) bool { return v.Status != replay.Sure }) {
			return nil, err
		}
	}
	for i, key := range keys {
		pairs = append(pairs, expected.Pair{Key: key, X: after[0][i].Seen, Y: after[1][i].Seen})
	}
	return pairs, nil
}

// explainDrift goes by the values of its proof, so a drift that only hashes show is never expected.
func (r *lister) explainDrift(found *finding.Finding) (*expected.Rule, error) {
	shown, err := r.Retained(found.Shown())
	if shown == nil || shown.Whole() || len(found.Keys) == 0 {
		return nil, err
	}
	builds := r.buildsBehind(found, shown)
	rules := r.rulesAt(shown).Where(func(rule expected.Rule) bool { return slices.Contains(builds, rule.Build) })
	if len(rules) == 0 {
		return nil, nil
	}
	c, err := r.Describer.Name(found)
	if errors.Is(err, proof.ErrUnproved) || errors.As(err, new(*ruling.Doubt)) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var changes []expected.Pair
	for _, v := range c.Evidence.Values {
		changes = append(changes, expected.Pair{Key: v.Key, X: withoutNull(v.Expected), Y: withoutNull(v.Actual)})
	}
	if len(changes) < len(c.Keys) {
		return nil, nil
	}
	for i := 0; i < len(found.Keys) && len(c.Keys) == 0; i++ { // no key is sure, so only a rule for all of each will do
		changes = append(changes, expected.Pair{Key: found.Keys[i], X: []byte("0"), Y: []byte("1")})
	}
	rule, _ := rules.Explain(changes...)
	return rule, nil
}

// withoutNull gives a report's value as a record has it.
func withoutNull(value []byte) []byte {
	if string(value) == "null" {
		return nil
	}
	return value
}

// listExpected writes up the first split that each rule explains.
func (r *lister) listExpected() error {
	byRule := map[expected.Rule][]*finding.Finding{}
	for _, found := range r.excused {
		byRule[*r.ruleFor(found)] = append(byRule[*r.ruleFor(found)], found)
	}
	for _, rule := range r.Expected {
		explained := byRule[rule]
		if len(explained) == 0 {
			continue
		}
		first := slices.MinFunc(explained, r.compareAges)
		c, _, err := r.Describer.Describe(first.Named())
		if err == nil {
			c, err = abridge(outlineOf(c))
		}
		if err != nil {
			return err
		}
		c.Healed = report.Healed
		for i := len(explained) - 1; i >= 0 && c.Healed != report.Unhealed; i-- { // the newest are the likeliest to last
			c.Healed = c.Healed.And(r.Healer.Healing(explained[i]))
		}
		r.listed.Expected = append(r.listed.Expected, Expected{c, rule.Build, rule.Path})
	}
	return nil
}
