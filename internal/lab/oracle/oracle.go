// Package oracle says which verdicts are right for a small kv room. It is the
// slow and plain statement of what a split, "earliest" and "healed" mean: it
// holds whole histories, replays every record, and compares every two replicas
// key by key. It shares no search code with the debugger, which tests hold to it.
//
// Where docs/verdicts.md leaves a choice, or the records can't decide, a fact is
// "maybe" and either answer passes. docs/testing.md lists those places.
package oracle

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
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
	// excused are no splits while the records that excuse them are kept: rollbacks
	// that bring back a replica's own damage, and faults that the other side shares.
	excused []*split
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
	shown := r.graph.shownBy(runs, c.Replicas)
	for i, a := range c.Replicas {
		for _, b := range c.Replicas[i+1:] {
			for _, runA := range runs[a] {
				for _, runB := range runs[b] {
					r.study(newPair(shown, runA, runB, since, until))
				}
			}
		}
	}
	return r
}

func (r *Ruling) study(p *pair) {
	r.pairs = append(r.pairs, p)
	splits := p.splits()
	for _, s := range splits {
		if s.from > 0 || s.shared {
			r.excused = append(r.excused, s)
			continue
		}
		if r.splits = append(r.splits, s); s.real == yes {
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
	culprit, err := r.recognize(report.Culprit, false)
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
	if _, err := r.recognize(report.Lasting, false); err != nil {
		return fmt.Errorf("the lasting split %w", err)
	}
	if report.Lasting.Healed {
		return errors.New("the lasting split has healed")
	}
	return nil
}
