package short

import (
	"bytes"
	"strings"

	"example.com/splitpoint/history"
)

// Run is how far one run has been spelled out. While its spans come in order, it looks back once. The zero value is ready.
type Run struct {
	since, next history.Pos // it has all that the records from since on have left
	left        Values      // which may point into records
	kept        Values      // in memory of its own. Those in left are later
	keptBytes   int
}

// Spell is Speller.Spell for one of the run's spans. If that needs values from before
// some position, lookBack is to show the records there, as by LookBack.Walk.
func (r *Run) Spell(s *Speller, b *Batch, span *Span, lookBack func(l *LookBack, before history.Pos) error) ([]history.Span, error) {
	if r.next != span.First {
		r.begin(span.First)
	}
	if earliest := Earliest(span.First); r.since > earliest {
		var lacking LookBack
		lacking.Need(b, span.Records[:min(history.Pos(len(span.Records)), earliest+Reach-span.First)], r.left, r.kept)
		if !lacking.Done() {
			if err := lookBack(&lacking, r.since); err != nil {
				return nil, err
			}
			lacking.Finish(r.left)
		}
	}
	sound := s.Spell(b, span, r.value)
	if earliest := Earliest(span.Last()); earliest >= span.First {
		r.begin(earliest)
	}
	r.next = span.Last() + 1
	b.NoteLeft(r.left)
	return sound, nil
}

func (r *Run) begin(since history.Pos) {
	r.since, r.left, r.kept, r.keptBytes = since, Values{}, nil, 0
}

func (r *Run) value(key string) []byte {
	if value, isLeft := r.left[key]; isLeft {
		return value
	}
	return r.kept[key]
}

// Next returns the position at which a span needs no look back, or zero.
func (r *Run) Next() history.Pos { return r.next }

// Forget has the next span look back, wherever it lies.
func (r *Run) Forget() { r.next = 0 }

// KeepValues copies those that the next span may need, so that they outlive the records. It returns about what they all take.
func (r *Run) KeepValues() (size int) {
	const perKey = 96
	if r.next == 0 || r.next == Earliest(r.next) {
		r.begin(r.next)
	} else if r.kept == nil {
		r.kept = make(Values, len(r.left))
	}
	for key, value := range r.left {
		old, isKept := r.kept[key]
		if !isKept {
			r.keptBytes += perKey + len(key)
		}
		value = bytes.Clone(value) // records may still point at the old one
		r.kept[strings.Clone(key)], r.keptBytes = value, r.keptBytes+cap(value)-cap(old)
	}
	clear(r.left)
	return r.keptBytes
}
