package short

import "example.com/splitpoint/history"

// Run is how far one run has been spelled out. While its spans come in order, it looks back once. The zero value is ready.
type Run struct {
	since, next history.Pos // left has all that the records from since on have left
	left        Values
}

// Spell is Speller.Spell for one of the run's spans. If that needs values from before
// some position, lookBack is to show the records there, as by LookBack.Walk.
func (r *Run) Spell(s *Speller, b *Batch, span *Span, lookBack func(l *LookBack, before history.Pos) error) ([]history.Span, error) {
	if r.next != span.First {
		r.since, r.left = span.First, Values{}
	}
	if earliest := Earliest(span.First); r.since > earliest {
		var lacking LookBack
		lacking.Need(b, span.Records[:min(history.Pos(len(span.Records)), earliest+Reach-span.First)], r.left)
		if !lacking.Done() {
			if err := lookBack(&lacking, r.since); err != nil {
				return nil, err
			}
			lacking.Finish(r.left)
		}
	}
	sound := s.Spell(b, span, r.left.Get)
	if earliest := Earliest(span.Last()); earliest >= span.First {
		r.since, r.left = earliest, Values{}
	}
	r.next = span.Last() + 1
	b.NoteLeft(r.left)
	return sound, nil
}

// Forget has the next span look back, wherever it lies.
func (r *Run) Forget() { r.next = 0 }

// KeepValues copies those that the next span may need, so that they outlive the records.
func (r *Run) KeepValues() {
	if r.next == Earliest(r.next) {
		r.Forget()
	} else {
		r.left = r.left.Clone()
	}
}
