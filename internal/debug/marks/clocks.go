package marks

import (
	"context"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Clocks is for a room's field of that name. It reads the book when it is first asked.
// A clock knows of no record that has changed since, and of none at all if the book is lost.
func Clocks(ctx context.Context, src source.Source, room string) func(*timeline.Log) timeline.Clock {
	load := wait.Once(func() (*Book, error) { return Load(ctx, src, room, nil) })
	return func(l *timeline.Log) timeline.Clock {
		book, err := load()
		if err != nil || book.Clocks[l.Replica] == nil {
			return timeline.Clock{}
		}
		return book.Clocks[l.Replica].Until(book.unchanged(l))
	}
}

// Clock returns a log's clock, for the sweeper to add to. It must not pass the log's anchor.
func (b *Book) Clock(replica string) *timeline.Clock {
	if b.Clocks == nil {
		b.Clocks = map[string]*timeline.Clock{}
	}
	if b.Clocks[replica] == nil {
		b.Clocks[replica] = new(timeline.Clock)
	}
	return b.Clocks[replica]
}
