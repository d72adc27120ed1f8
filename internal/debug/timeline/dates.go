package timeline

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// GivenAt returns when a record of the log was made, by the nodes' clocks if its source tells those, and else by its writer's.
func (l *Log) GivenAt(record *Entry) time.Time {
	at := time.Unix(0, record.Time)
	if l.Given.IsZero() {
		return at
	}
	return l.Given.Add(min(0, at.Sub(l.Time)))
}

// GivenBetween widens GivenAt by as much as the writer's clock is seen to be wrong.
func (l *Log) GivenBetween(record *Entry) source.Period {
	at, stamp := l.GivenAt(record), time.Unix(0, record.Time)
	between := source.Period{From: at, Through: at}
	behind, ahead, known := l.clockErrors(record.Pos, record.Pos)
	if earliest := stamp.Add(-ahead); known && ahead > 0 && earliest.Before(at) {
		between.From = earliest
	}
	if latest := stamp.Add(behind); known && l.Tail != source.Closed && latest.After(at) { // a close has dated it
		between.Through = latest
	}
	return between
}

// GivenBy returns a time of the nodes' clocks by which the record at a position had been made, or zero. It reads none:
// that is the opening of a later run, or else a closed log's end.
func (l *Log) GivenBy(pos history.Pos) time.Time {
	at, _ := l.spanThrough(pos)
	if at < len(l.Spans) && l.Spans[at].First <= pos {
		at++
	}
	if at < len(l.Spans) {
		return l.Spans[at].From
	} else if l.Tail == source.Closed {
		return l.Given
	}
	return time.Time{}
}

// ClockGain returns by how much the clock of a run that holds two positions may have stepped forward.
func (l *Log) ClockGain(from, to history.Pos) (_ time.Duration, known bool) {
	behind, ahead, known := l.clockErrors(from, to)
	return behind + ahead, known
}

// IdleAfter returns how long a host kept open, with no further event, the run that ends at a position. Zero is unknown.
func (l *Log) IdleAfter(last history.Pos) time.Duration {
	if at, found := l.spanThrough(last); found {
		return l.Spans[at].Idle
	}
	return 0
}

// EndsARun reports whether a run is known to end at a position. A host that gives the positions may have ended others.
func (l *Log) EndsARun(last history.Pos) bool {
	_, dated := l.spanThrough(last)
	return dated || slices.Contains(l.Resumes, last+1)
}

// spanThrough returns the index of the first Span that doesn't end before a position, and whether it ends there.
func (l *Log) spanThrough(pos history.Pos) (int, bool) {
	return slices.BinarySearchFunc(l.Spans, pos, func(s source.Span, pos history.Pos) int { return cmp.Compare(s.Last, pos) })
}

// clockErrors returns how far that clock was behind the nodes' at the run's start, and ahead at its end. Only a Span tells.
func (l *Log) clockErrors(from, to history.Pos) (behind, ahead time.Duration, known bool) {
	const unheardOf = 60 * 365 * 24 * time.Hour // and sums of more could overflow
	at, _ := l.spanThrough(to)
	if at == len(l.Spans) || l.Spans[at].First > from {
		return 0, 0, false
	}
	span := l.Spans[at]
	first, err := l.At(span.First)
	last, lastErr := l.At(span.Last)
	if err != nil || lastErr != nil {
		return 0, 0, false
	}
	behind, ahead = max(span.From.Sub(time.Unix(0, first.Time)), 0), max(time.Unix(0, last.Time).Sub(span.Through), 0)
	return behind, ahead, behind < unheardOf-ahead
}
