package marks

import (
	"context"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Guide tells a reader that makes no pass where to look. It reads the marks when it is first asked, and
// where they are lost it knows nothing. So does a nil Guide. It is safe for concurrent use.
type Guide struct {
	ctx       context.Context
	src       source.Source
	room      string
	directory func() (*directory, error)
	readers   wait.Memo[*timeline.Log, *lookup.Reader]
}

// directory is the part of a Book that a Guide needs most. The rest takes far longer to decode.
type directory struct {
	Indexed map[string]Anchor
	Indexes map[string]*lookup.Index
}

func (b *Book) indexedAnchors() map[string]Anchor {
	anchors := map[string]Anchor{}
	for replica := range b.Indexes {
		anchors[replica] = b.Anchors[replica]
	}
	return anchors
}

// NewGuide returns one for a room.
func NewGuide(room *timeline.Room) *Guide {
	g := &Guide{room: room.Name}
	g.ctx, g.src = room.Source()
	g.directory = wait.Once(func() (*directory, error) {
		mark, err := g.src.Mark(g.ctx, g.room, headKey, 0)
		if err != nil {
			return nil, err
		}
		d := new(directory)
		return d, decode(mark.Value, d)
	})
	return g
}

// Guide returns one to the indexes as the book has them now, which spares reading it again.
func (b *Book) Guide(room *timeline.Room) *Guide {
	d := &directory{Indexed: b.indexedAnchors(), Indexes: map[string]*lookup.Index{}}
	for replica, index := range b.Indexes {
		d.Indexes[replica] = index.Clone()
	}
	g := NewGuide(room)
	g.directory = func() (*directory, error) { return d, nil }
	return g
}

// Index returns a reader of a log's index.
func (g *Guide) Index(l *timeline.Log) *lookup.Reader {
	if g == nil {
		return lookup.NewReader(l, nil, nil)
	}
	reader, _ := g.readers.Get(l, func() (*lookup.Reader, error) { // which doesn't fail
		var index *lookup.Index
		if d, err := g.directory(); err == nil && d.Indexes[l.Replica].IsSound() {
			index = d.Indexes[l.Replica]
			if anchor := d.Indexed[l.Replica]; anchor.Pos < index.Through || !anchor.holds(l) {
				index, _ = index.Newest(l, 0)
			}
		}
		return lookup.NewReader(l, index, New(g.src, g.room).IndexShelf(g.ctx, l.Replica)), nil
	})
	return reader
}

// BearingOn is for a room's field of that name.
func (g *Guide) BearingOn(l *timeline.Log, keys []string, from, to history.Pos) history.Interval {
	last, err := g.Index(l).LastBearingOn(keys, from, to)
	if err != nil { // the search meets it again
		return history.Interval{From: from, To: to}
	}
	return last
}

// Incidents returns those that the sweeper has found, but only from so many of the newest pages.
func (g *Guide) Incidents(mostPages int) []*judge.Incident {
	if g == nil {
		return nil
	}
	book, err := Load(g.ctx, g.src, g.room, nil)
	if err != nil || book.Head == nil {
		return nil
	}
	pages := book.Head.Pages
	paged, _ := book.Incidents(g.ctx, pages[max(len(pages)-mostPages, 0):]) // the others still serve
	return append(paged, book.Head.State.Incidents()...)
}

// NewestPrelude returns a log's prelude from the book that is stored now, which may have read past the log's end. It is nil if there is none.
func NewestPrelude(l *timeline.Log) *timeline.Prelude {
	ctx, src := l.Room.Source()
	book, err := Load(ctx, src, l.Room.Name, nil)
	stored, isStored := book.Preludes[l.Replica]
	if err != nil || !isStored {
		return nil
	} else if !book.Anchors[l.Replica].holds(l) {
		if holds, err := l.Holds(stored.Tie); !holds || err != nil {
			return nil
		}
	}
	return book.Prelude(ctx, l.Replica)
}

// MayRepeat tells where a log, from a position on, may have applied an event again to some effect: where the sweeper saw that, or hasn't read.
func (g *Guide) MayRepeat(id history.ID) func(l *timeline.Log, from history.Pos) history.Positions {
	book, err := Load(g.ctx, g.src, g.room, nil)
	var cleared map[string]history.Positions
	if err == nil && book.Head != nil {
		cleared = book.clearOfRepeats(g.ctx, id)
	}
	return func(l *timeline.Log, from history.Pos) history.Positions {
		all := history.Between(from, l.End)
		if cleared == nil {
			return all
		} else if unchanged := book.unchanged(l); unchanged < l.End {
			return all.Without(cleared[l.Replica].Without(history.Between(unchanged+1, history.MaxPos)))
		}
		return all.Without(cleared[l.Replica])
	}
}

// clearOfRepeats is nil if some of the marks are lost.
func (b *Book) clearOfRepeats(ctx context.Context, id history.ID) map[string]history.Positions {
	state, err := b.Head.State.Load(new(history.Origins))
	if err != nil {
		return nil
	}
	paged, err := b.Incidents(ctx, b.Head.Pages)
	if err != nil {
		return nil
	}
	read := state.Passed()
	for _, incident := range append(paged, b.Head.State.Incidents()...) {
		for _, split := range incident.Splits {
			if split.ID != id {
				continue
			}
			for _, at := range split.At {
				read[at.Replica] = read[at.Replica].Without(history.Between(at.Pos, at.Pos))
			}
		}
	}
	return read
}
