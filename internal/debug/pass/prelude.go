package pass

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// prelude is the events that a late log's first stated cut has, and that the log has neither applied nor skipped.
// Past retention it is the holes with which a lane begins, since no record may be left to make skips of them.
// The lane's own hashes count them, so that they meet the other lanes'. It is replaced, and never changed.
type prelude struct {
	Cut    []byte
	Events judge.Events
	N      uint64 // of the record that stated it
}

func preludeOf(cut *history.Cut, n uint64) *prelude { return &prelude{cut.Bytes(), eventsOf(cut), n} }

func (l *lane) unlogged() judge.Events {
	if l.Prelude == nil {
		return judge.Events{}
	}
	return l.Prelude.Events
}

// takeFromPrelude keeps some events that the lane counts otherwise from counting twice.
func (l *lane) takeFromPrelude(dots ...history.Dot) error {
	if l.Prelude == nil || len(dots) == 0 {
		return nil
	}
	cut, err := history.ReadCut(l.Cut.Origins(), l.Prelude.Cut)
	if err != nil {
		return err
	}
	counted := history.NewCut(cut.Origins())
	for _, dot := range dots {
		counted.Add(dot)
	}
	l.Prelude = preludeOf(cut.Without(counted), l.Prelude.N)
	return nil
}

// takeSkipsFromPrelude does that for some Skipped steps, also in the own hashes that have counted them.
func (l *lane) takeSkipsFromPrelude(steps []*judge.Step) error {
	if l.Prelude == nil {
		return nil
	}
	dots, before := make([]history.Dot, len(steps)), l.unlogged()
	for i, step := range steps {
		dots[i] = step.Dot
	}
	if err := l.takeFromPrelude(dots...); err != nil {
		return err
	}
	for i := range l.Owns {
		if own := &l.Owns[i]; own.N >= l.Prelude.N {
			own.Unlogged = own.Unlogged.Sub(before.Sub(l.unlogged()))
		}
	}
	return nil
}
