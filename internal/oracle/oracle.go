// Package oracle says which verdicts are right for a small kv room. It is the
// slow and plain statement of what a split, "earliest" and "healed" mean: it
// holds whole histories, replays every record, and compares every two replicas
// key by key. It shares no search code with the debugger, which tests hold to it.
//
// Where the contract leaves a choice the oracle allows it, and nowhere else.
// Such facts are "maybe": the faint cases, and a few records at a bound's edge.
package oracle

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/verdict"
)

// Case is a room and a question about it. Bounds are positions, not times, and
// can't be combined with gaps or restores.
type Case struct {
	Logs         map[string][]history.Record
	Replicas     []string // all, if empty
	Since, Until verdict.Bound
	Expired      map[string]history.Pos // for CheckPartial: a report need not know positions up to these
}

// answer is no, maybe or yes, so that min is "and" and max is "or".
type answer int

const (
	no answer = iota
	maybe
	yes
)

func answerOf(b bool) answer {
	if b {
		return yes
	}
	return no
}

func (a answer) not() answer { return yes - a }

func (a answer) allows(b bool) bool { return a == maybe || a == answerOf(b) }

func (a answer) String() string { return [...]string{"no", "maybe", "yes"}[a] }

// Ruling is the set of right verdicts on a case.
type Ruling struct {
	Case
	gaps   []source.Range
	graph  graph
	pairs  []*pair
	splits []*split // all but those of order, which are too many to list
	// duties are the splits that can't go unreported. Of each, at least one is real.
	duties [][]*split

	differedAtSince answer
	differedInRange bool // at some matching cut
	differAtEnd     answer
}

// Judge studies a case.
func Judge(c Case) *Ruling {
	if len(c.Replicas) == 0 {
		c.Replicas = slices.Collect(maps.Keys(c.Logs))
	}
	c.Replicas = slices.Sorted(slices.Values(c.Replicas))
	r := &Ruling{Case: c, graph: newGraph(c.Logs)}
	for _, replica := range c.Replicas {
		next := history.Pos(1)
		for _, record := range c.Logs[replica] {
			if record.Pos > next {
				r.gaps = append(r.gaps, source.Range{Replica: replica, From: next, To: record.Pos - 1})
			}
			next = record.Pos + 1
		}
	}
	if len(r.gaps) > 0 {
		return r
	}
	since, until := &bound{events: events{}}, (*bound)(nil)
	if c.Since.Replica != "" {
		since = r.boundAt(c.Since.Replica, c.Since.Pos-1)
	}
	if c.Until.Replica != "" {
		until = r.boundAt(c.Until.Replica, c.Until.Pos)
	}
	runs := traceRuns(c.Logs)
	for i, a := range c.Replicas {
		for _, b := range c.Replicas[i+1:] {
			for _, runA := range runs[a] {
				for _, runB := range runs[b] {
					r.study(newPair(r.graph, runA, runB, since, until))
				}
			}
		}
	}
	return r
}

func (r *Ruling) study(p *pair) {
	r.pairs = append(r.pairs, p)
	splits := p.splits()
	r.splits = append(r.splits, splits...)
	for _, s := range splits {
		if s.real == yes {
			r.duties = append(r.duties, []*split{s})
		}
	}
	r.duties = append(r.duties, p.orderDuties()...)
	r.differedAtSince = max(r.differedAtSince, p.differAt(p.base))
	r.differedInRange = r.differedInRange || p.differedInRange()
	if p.final() {
		r.differAtEnd = max(r.differAtEnd, p.differAt(p.end))
	}
}

// MustSplit reports whether only a split is right.
func (r *Ruling) MustSplit() bool {
	return len(r.duties) > 0 || r.differedInRange && r.differedAtSince == no
}

// Check returns nil if a report is right, and else says why it is wrong.
func (r *Ruling) Check(report *verdict.Report) error {
	switch {
	case !slices.Equal(slices.Sorted(slices.Values(report.Replicas)), r.Replicas):
		return fmt.Errorf("it compares %v, not %v", report.Replicas, r.Replicas)
	case len(r.gaps) > 0:
		return r.checkGaps(report)
	case report.Outcome == verdict.Split:
		return r.checkSplit(report)
	case len(r.duties) > 0:
		return fmt.Errorf("it misses %v", r.duties[0][0])
	case r.MustSplit():
		return errors.New("it names no culprit, though the replicas come to differ at a matching cut")
	case report.Outcome == verdict.Refused && (report.Reason != source.Earlier || r.differedAtSince == no):
		return fmt.Errorf("it refuses a whole history: %s", report.Reason)
	case report.Outcome != verdict.Refused && (r.differedAtSince == yes || r.differedInRange):
		return errors.New("it agrees, though the replicas differed at --since")
	}
	return nil
}

func (r *Ruling) checkGaps(report *verdict.Report) error {
	var named []source.Range
	for _, m := range report.Missing {
		if named = append(named, source.Range{Replica: m.Replica, From: m.From}); m.To != nil {
			named[len(named)-1].To = *m.To
		}
	}
	if report.Outcome != verdict.Refused || report.Reason != source.Gap || !slices.Equal(named, r.gaps) {
		return fmt.Errorf("it must refuse, and name the gaps %v", r.gaps)
	}
	return nil
}

func (r *Ruling) checkSplit(report *verdict.Report) error {
	culprit, err := r.recognize(report.Culprit)
	if err != nil {
		return fmt.Errorf("the culprit %w", err)
	}
	if earlier := r.earlierThan(culprit); earlier != nil {
		return fmt.Errorf("the culprit is not the earliest: %v comes before it", earlier)
	}
	if report.Lasting == nil {
		if report.Culprit.Healed && r.differAtEnd == yes && r.differedAtSince == no {
			return errors.New("it names no lasting split, though the culprit healed and the replicas differ at the end")
		}
		return nil
	}
	if _, err := r.recognize(report.Lasting); err != nil {
		return fmt.Errorf("the lasting split %w", err)
	}
	if report.Lasting.Healed {
		return errors.New("the lasting split has healed")
	}
	return nil
}

// earlierThan returns a split that must be reported rather than s, or nil.
func (r *Ruling) earlierThan(s *split) (earlier *split) {
	for way, past := range s.pasts(r.graph) {
		precedes := func(other *split) bool {
			if other.kind == verdict.Drift && s.kind != verdict.Drift && s.events[way] == other.rank() {
				return true
			}
			if other.kind == s.kind && s.kind == verdict.Skipped && other.ID == s.ID && !s.pair.recorded(s.side, s.step) {
				return true // it came in a snapshot from where it happened
			}
			return len(other.events) > 0 && !slices.ContainsFunc(other.events, func(id history.ID) bool { return !past[id] })
		}
		i := slices.IndexFunc(r.duties, func(duty []*split) bool {
			return !slices.ContainsFunc(duty, func(other *split) bool { return !precedes(other) })
		})
		if i < 0 {
			return nil
		}
		earlier = r.duties[i][0]
	}
	return earlier
}

var errHealed = errors.New("has healed")

// recognize finds the split that a report describes, and checks the description.
func (r *Ruling) recognize(c *verdict.Culprit) (*split, error) {
	if c == nil || (c.ID == nil) != (c.Kind == verdict.Drift) || (c.With != nil) != (c.Kind == verdict.Order) {
		return nil, errors.New("is malformed")
	}
	var views []*split // of the one split, from each pair that sees it
	for _, s := range r.splits {
		if s.is(c) {
			views = append(views, s)
		}
	}
	if c.Kind == verdict.Order {
		for _, p := range r.pairs {
			if s := p.orderSplit(*c.ID, *c.With); s != nil {
				views = append(views, s)
			}
		}
	}
	if len(views) == 0 {
		return nil, fmt.Errorf("is no split in the range; there are %v", r.splits[:min(8, len(r.splits))])
	}
	unknowable := len(c.Keys) == 0 && r.Expired[c.Replica] > 0 && views[0].Kind != history.Event // what a check should have listed
	slices.SortStableFunc(views, func(x, y *split) int { return int(y.real - x.real) })
	if !unknowable && !slices.ContainsFunc(views, func(s *split) bool { return s.hasKeys(c.Keys) }) {
		return nil, fmt.Errorf("has the keys %q, not %q", views[0].keys(), c.Keys)
	}
	for _, key := range c.Keys {
		if !slices.ContainsFunc(views, func(s *split) bool { return s.what == hiding || slices.Contains(s.keys(), key) }) {
			return nil, fmt.Errorf("has nothing to do with the key %q", key)
		}
	}
	if healed := r.healed(views); !healed.allows(c.Healed) {
		return nil, fmt.Errorf("%w: %v, not %v", errHealed, healed, c.Healed)
	}
	return views[0], r.checkPositions(c, views)
}

// healed joins the pairs' opinions. Damage that any two replicas still show is there.
func (r *Ruling) healed(views []*split) answer {
	views = slices.DeleteFunc(slices.Clone(views), func(s *split) bool { return !s.pair.final() })
	if len(views) == 0 { // a restore did away with the run that had it
		return max(maybe, r.differAtEnd.not())
	}
	healed := yes
	for _, s := range views {
		if healed = min(healed, s.healed()); healed == yes && s.kind == verdict.Order && r.hasLastingKin(s) {
			healed = maybe
		}
	}
	return healed
}

// hasLastingKin reports whether one of an order split's events, with another
// partner, leaves the same key different. The event's damage is then still there.
func (r *Ruling) hasLastingKin(s *split) bool {
	for _, p := range r.pairs {
		for _, key := range s.keys() {
			for _, t := range p.sides[0].keys[key] {
				for _, id := range s.events {
					if kin := p.orderSplit(id, t.ID); kin != nil && p.final() && kin.healed() != yes {
						return true
					}
				}
			}
		}
	}
	return false
}

func (r *Ruling) checkPositions(c *verdict.Culprit, views []*split) error {
	for _, replica := range r.Replicas {
		var applied []history.Pos
		for _, record := range r.Logs[replica] {
			if c.ID != nil && record.ID == *c.ID {
				applied = append(applied, record.Pos)
			}
		}
		if !slices.ContainsFunc(r.Logs[replica], func(record history.Record) bool { return record.Kind == history.Restore }) {
			applied = applied[:min(1, len(applied))]
		}
		if replica == c.Replica && c.Kind != verdict.Skipped {
			applied = nil
			for _, s := range views {
				applied = append(applied, s.Pos)
			}
		} else if _, named := c.Positions[replica]; c.Kind == verdict.Drift || replica == c.Replica && !named { // a rollback may undo a skip
			continue
		}
		pos, named := c.Positions[replica]
		if named && !slices.Contains(applied, pos) || !named && len(applied) > 0 && applied[0] > r.Expired[replica] {
			return fmt.Errorf("is at %v on replica %s, not at %d", applied, replica, pos)
		}
	}
	return nil
}
