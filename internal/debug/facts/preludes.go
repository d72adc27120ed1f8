package facts

import (
	"errors"

	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// Prelude returns a log's prelude, as far as the sweeper or this inquiry has read it.
func (in *Input) Prelude(l *timeline.Log) *timeline.Prelude { return in.Book.PreludeOf(in.Ctx, l) }

// Settle is Prelude.Settle for a log's. If the stored keys can't be read, it reads the log again.
func (in *Input) Settle(l *timeline.Log, wanted func(timeline.Find) bool) error {
	stored := in.Prelude(l)
	err := stored.Settle(wanted)
	if err == nil || in.OwnsBook && errors.Is(err, marks.ErrOutOfReach) { // their owner can wait for them
		return err
	}
	if !in.OwnsBook { // a live log's lists are merged away within seconds
		if newest := marks.NewestPrelude(l); newest != nil && newest.Extend(l, stored.Through) == nil && newest.Settle(wanted) == nil {
			l.Prelude = newest
			return nil
		}
	}
	l.Prelude = new(timeline.Prelude)
	if err := l.Prelude.Extend(l, stored.Through); err != nil {
		return err
	}
	return l.Prelude.Settle(wanted)
}

// AnyFind wants all of a prelude's finds.
func AnyFind(timeline.Find) bool { return true }
