package render

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/report"
)

// tellNarrowing has the headline say what an answer was about, where that is less than the whole room.
func (v *Verdict) tellNarrowing(s *story) {
	n := v.Narrowed
	if n == nil || v.Outcome == report.Refused || v.TriesFix {
		return
	}
	var bounds report.Range
	if v.Range != nil {
		bounds = *v.Range
	}
	since, until := Name(bounds.Since), Name(bounds.Until)
	if bounds.Since == "" {
		since = "the start"
	}
	if bounds.Until == "" {
		until = "the end"
	}
	switch {
	case len(n.States) > 0:
		s.Scope += fmt.Sprintf("; compared only the lineages of %s, from %s", Names(n.States), since)
	case v.Outcome == report.Agree && v.Range != nil:
		s.Scope += fmt.Sprintf(", only from %s through %s", since, until)
	case v.Outcome == report.Agree:
		s.Scope += ", from the start through the end"
	default:
		s.Scope += fmt.Sprintf("; compared only replicas %s, from %s through %s", Names(v.Replicas), since, until)
	}
	if len(n.LeftOut) > 0 {
		s.Scope += ", without " + someOf(n.LeftOut, func(l report.Log) string { return Name(l.Replica) })
	}
	if len(n.Missing) > 0 {
		s.Scope += "; outside that, " + someOf(n.Missing, func(m report.Missing) string { return "replica " + Name(m.Replica) + " lacks " + v.loss(m) })
	}
	s.Partial = v.Outcome == report.Agree
}

// loss is span, with words of its own for a pause.
func (v *Verdict) loss(m report.Missing) string {
	if v.isPause(m) {
		return fmt.Sprintf("what its server may have applied after position %d", m.From-1)
	}
	return span(m)
}

// isPause reports whether a missing range is the lost end of a run, after which its log goes on.
func (v *Verdict) isPause(m report.Missing) bool {
	wentOn := func(l report.Log) bool { return l.Replica == m.Replica && slices.Contains(l.SealedAfter, m.From-1) }
	return m.To == nil && slices.ContainsFunc(v.logsOfRoom(), wentOn)
}

// logsOfRoom returns the whole extent of each log that the report knows, compared or not.
func (v *Verdict) logsOfRoom() []report.Log {
	return slices.Concat(v.Logs, cmp.Or(v.Narrowed, new(report.Narrowing)).LeftOut)
}
