package listing

import (
	"fmt"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// An expected split may mask a real one. Its key differs already, so the next event has other inputs on each side, and
// if the reducer is the other build it gives neither record. The judge then finds nothing new. So a listing also holds
// the values of such keys against each other, and pages if they differ anywhere but at the expected paths.

// So many of a key's records are read back for where it came to differ so, and so many from there on are replayed.
const maskedSearch, maskedReplays = 4096, 16

// sighted is a key, as of an incident's last match.
type sighted struct {
	key string
	at  [2]history.Place
}

func lasts(c *report.Culprit) bool { return c.Healed == report.Unhealed }

// listMasked says if two lineages in use differ by more than the expected splits that alone account for a key.
func (r *lister) listMasked() error {
	l, sound := r.listed, r.listed.confined
	l.confined = map[sighted]bool{}
	if len(r.excused) == 0 || r.InBacklog || l.Suspect != nil || slices.ContainsFunc(l.Splits, lasts) {
		return nil
	}
	var buildsOf map[*judge.Incident]map[string]bool
	expects := func(incident *judge.Incident) map[string]bool {
		return facts.Remembered(&buildsOf, incident, func() map[string]bool { return r.expectedBuildsIn(incident) })
	}
	for _, incident := range r.Incidents {
		if incident.Healed() || len(expects(incident)) == 0 {
			continue
		}
		ends := [2]*facts.End{r.HolderInUse(incident, 0), r.HolderInUse(incident, 1)}
		if ends[0] == nil || ends[1] == nil || ends[0] == ends[1] {
			continue
		}
		for _, key := range incident.Damage {
			seen := sighted{key, incident.By}
			if l.confined[seen] = sound[seen]; l.confined[seen] {
				continue
			}
			m := masking{r, key, r.Expected.Where(func(rule expected.Rule) bool {
				return slices.ContainsFunc(r.Damagers(key), func(i *judge.Incident) bool { return expects(i)[rule.Build] })
			})}
			last, err := m.lastMatch(incident, ends)
			if err != nil {
				return err
			} else if last[0] == nil || last[1] == nil {
				continue
			}
			if l.confined[seen] = m.leaveAsExpected(last); !l.confined[seen] {
				return m.suspect(last)
			}
		}
	}
	return nil
}

// leavesOnlyWhatIsExpected reports whether each incident that a split is in is kept open by keys that differ only at expected paths.
// What can't be read shows no such thing.
func (r *lister) leavesOnlyWhatIsExpected(found *finding.Finding) bool {
	differsOtherwise := func(s finding.Sighting) bool {
		ends := [2]*facts.End{r.HolderInUse(s.Incident, 0), r.HolderInUse(s.Incident, 1)}
		if s.Incident.Healed() {
			return false
		} else if ends[0] == nil || ends[1] == nil || len(s.Incident.Damage) == 0 {
			return true
		}
		rules := r.Expected.Where(func(rule expected.Rule) bool {
			ranIt := func(at history.Place) bool { return r.Describer.RunningBuildAt(at) == rule.Build }
			return ranIt(s.At[0]) != ranIt(s.At[1])
		})
		mayRemain := func(split *judge.Split) bool { return r.mayRemainAt(rules, split) }
		return len(rules) == 0 || slices.ContainsFunc(s.Incident.Splits, mayRemain) || slices.ContainsFunc(s.Incident.Damage, func(key string) bool {
			m := masking{r, key, rules}
			last, err := m.lastMatch(s.Incident, ends)
			return err != nil || last[0] == nil || last[1] == nil || !m.leaveAsExpected(last)
		})
	}
	isOpen := func(s finding.Sighting) bool { return !s.Incident.Healed() }
	return len(r.Expected) > 0 && slices.ContainsFunc(found.Sightings, isOpen) && !slices.ContainsFunc(found.Sightings, differsOtherwise)
}

// mayRemainAt reports whether what differs at some rules' paths may be a fault's own damage. It can't be where they
// excuse a split, or would have if its two outcomes hadn't differed elsewhere too. They excuse no skip or duplicate.
func (r *lister) mayRemainAt(rules expected.Set, split *judge.Split) bool {
	if found := r.BySplit[split]; found != nil && r.ruleFor(found) != nil {
		return false
	} else if split.Kind != judge.Misapplied && split.Kind != judge.Disputed {
		return true
	}
	var records [2]*timeline.Entry
	for side, at := range split.At {
		e, err := r.Retained(at)
		if err != nil || e == nil || e.ID != split.ID || e.Whole() {
			return true
		}
		records[side] = e
	}
	x, y := records[0], records[1]
	_, wholly := rules.Explain(outcomesOf(x.Record, y.Record)...)
	return wholly || slices.ContainsFunc(rules, func(rule expected.Rule) bool {
		return x.Log.GivenAt(x).After(rule.Until) || (x.Build() == rule.Build) == (y.Build() == rule.Build)
	})
}

// expectedBuildsIn returns the builds of the rules that explain some of an incident's splits.
func (r *lister) expectedBuildsIn(incident *judge.Incident) map[string]bool {
	builds := map[string]bool{}
	for _, s := range incident.Splits {
		if found := r.BySplit[s]; found != nil && r.ruleFor(found) != nil {
			builds[r.ruleFor(found).Build] = true
		}
	}
	return builds
}

func placeOfEntry(e *timeline.Entry) history.Place {
	return history.Place{Replica: e.Log.Replica, Pos: e.Pos}
}

// masking is a key that expected splits have left different, with the rules of their builds.
type masking struct {
	*lister
	key   string
	rules expected.Set
}

func (m masking) leaveAsExpected(records [2]*timeline.Entry) bool {
	_, wholly := m.rules.Explain(expected.Pair{Key: m.key, X: records[0].Change(m.key).After, Y: records[1].Change(m.key).After})
	return wholly
}

// lastMatch returns two records that left the key after the same events: the lineages' last ones or,
// while an event on it is in flight, those of the incident's last match. One is nil if there are no such.
func (m masking) lastMatch(incident *judge.Incident, ends [2]*facts.End) (last [2]*timeline.Entry, err error) {
	for side, e := range ends {
		if _, err := m.CutOf(ends[1-side]); err != nil {
			return last, err
		}
		_, last[side] = m.settledValue(m.key, e, ends[1-side])
	}
	inFlight := last[0] == nil || last[1] == nil
	// The search for an earlier event is spared where the values are as expected even so.
	mayDiffer := !inFlight && m.isListedBy(last[0]) && m.isListedBy(last[1]) && !m.leaveAsExpected(last)
	for side := 0; side < 2 && mayDiffer && !inFlight; side++ {
		if inFlight, err = m.restsOnALackedEvent(last[side], ends[1-side]); err != nil {
			return last, err
		}
	}
	for side := 0; side < 2 && inFlight; side++ {
		if last[side], err = m.Retained(incident.By[side]); err != nil {
			return last, err
		}
	}
	for side, e := range last {
		if !m.isListedBy(e) {
			last[side] = nil
		}
	}
	return last, nil
}

func (m masking) isListedBy(e *timeline.Entry) bool {
	return e != nil && !e.Whole() && e.Change(m.key) != nil
}

// restsOnALackedEvent reports whether another lineage lacks some event on the key, up to one record.
func (m masking) restsOnALackedEvent(last *timeline.Entry, other *facts.End) (bool, error) {
	for e, err := range m.recordsOn(m.key, last) {
		if err != nil || !other.Cut.Has(e.Dot) {
			return true, err
		}
	}
	return false, nil
}

// suspect names an event from where a key came to differ so: one that the reducer doesn't give, even apart from what is expected, or else the first.
func (m masking) suspect(last [2]*timeline.Entry) error {
	pairs, err := m.recordsSinceApart(last)
	if err != nil {
		return err
	}
	pair, wrong := pairs[0], [2]bool{}
	for i := 0; i < min(len(pairs), maskedReplays) && wrong[0] == wrong[1]; i++ {
		for side, e := range pairs[i] {
			if wrong[side], err = m.errsUnexpectedly(e); err != nil {
				return err
			}
		}
		if wrong[0] != wrong[1] {
			pair = pairs[i]
		}
	}
	m.listed.Unexplained = fmt.Sprintf("replicas %q and %q differ by more than is expected: bisect may say why with --incident and the reducer of the build that you trust, and no --build-cmd",
		shorten(last[0].Log.Replica), shorten(last[1].Log.Replica))
	m.listed.Suspect, err = suspectIn(pair, wrong, []string{m.key})
	return err
}

// suspectIn writes up two records, given which of them the reducer doesn't give.
func suspectIn(pair [2]*timeline.Entry, wrong [2]bool, keys []string) (*Suspect, error) {
	c := &report.Culprit{Kind: report.Disputed, Keys: keys, Healed: report.Unhealed, Positions: map[string]history.Pos{}}
	if wrong[0] != wrong[1] {
		c.Kind, c.Replica = report.Misapplied, pair[slices.Index(wrong[:], true)].Log.Replica
	}
	c.Time, c.Evidence.Builds = facts.TimeOf(pair[0]), map[string]string{}
	for side, e := range pair {
		c.Positions[e.Log.Replica], c.Evidence.Pair[side], c.Evidence.Builds[e.Log.Replica] = e.Pos, e.Log.Replica, e.Build()
		if e.Kind == history.Event {
			c.ID = &e.ID
		}
	}
	if c.ID == nil {
		c.Kind, c.Between = report.Drift, &[2]history.Pos{0, pair[1].Pos}
	}
	split, err := abridge(c)
	return &Suspect{split, source.Reducer}, err
}

// failsUnexpectedly is for a reducer that gives few of a room's records. It is only another build's
// if it gives most of each lineage's last ones, but for the expected paths.
func (r *lister) failsUnexpectedly() (bool, error) {
	m := masking{lister: r, rules: r.rulesOfOutcomes()}
	if len(m.rules) == 0 || len(r.InUse) == 0 {
		return true, nil
	}
	lead := 0 // of the records that it gives
	for _, end := range r.InUse {
		for pos := end.Pos; pos > end.Life.Base && end.Pos-pos < maskedReplays; pos-- {
			e, err := r.Retained(end.Life.Place(pos))
			if err != nil {
				return true, err
			} else if e == nil || e.Kind != history.Event || e.Whole() || !e.Changed() {
				continue
			}
			differences, err := m.errorsOf(e, e, nil)
			if _, wholly := m.rules.Explain(differences...); err != nil {
				return true, err
			} else if wholly && len(differences) > 0 {
				lead++
			} else {
				lead--
			}
		}
	}
	return lead <= 0, nil
}

func (m masking) errsUnexpectedly(e *timeline.Entry) (bool, error) {
	if e.Kind != history.Event {
		return false, nil
	}
	differences, err := m.errorsOf(e, e, nil)
	_, wholly := m.rules.Explain(differences...)
	return !wholly, err
}

// recordsSinceApart returns both records of each event since a key last differed only as expected, the oldest first. With no such, it returns the last two.
func (m masking) recordsSinceApart(last [2]*timeline.Entry) (pairs [][2]*timeline.Entry, _ error) {
	var records [2][]*timeline.Entry
	for side, from := range last {
		for e, err := range m.recordsOn(m.key, from) {
			if err != nil {
				return nil, err
			}
			records[side] = append(records[side], e)
		}
	}
	mates := map[history.Dot]*timeline.Entry{}
	for _, e := range records[1] {
		mates[e.Dot] = e
	}
	for _, e := range records[0] {
		if mate := mates[e.Dot]; mate != nil && m.leaveAsExpected([2]*timeline.Entry{e, mate}) {
			break
		} else if mate != nil {
			pairs = append(pairs, [2]*timeline.Entry{e, mate})
		}
	}
	if slices.Reverse(pairs); len(pairs) == 0 {
		pairs = append(pairs, last)
	}
	return pairs, nil
}

// recordsOn yields a lineage's events on a key, from one record backwards, up to maskedSearch of them.
func (r *lister) recordsOn(key string, from *timeline.Entry) iter.Seq2[*timeline.Entry, error] {
	sought := func() ([]string, history.Pos) { return []string{key}, 0 }
	return func(yield func(*timeline.Entry, error) bool) {
		left := maskedSearch
		for life, through := r.Extent.At(placeOfEntry(from)), from.Pos; life != nil; life, through = life.Source, life.From.Pos {
			for e, err := range life.Log.BackwardFor(life.Base+1, through, sought) {
				if err == nil && (e.Kind != history.Event || e.Change(key) == nil) {
					continue
				} else if left--; !yield(e, err) || err != nil || left == 0 {
					return
				}
			}
		}
	}
}
