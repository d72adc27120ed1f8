// Package marks stores the sweeper's work on a room: how far each pair of
// replicas has been examined, and what was found on the way.
//
//	"head"           the Book: progress, and a directory of everything else
//	"f/VERSION/N"    a page of findings; never changed, only replaced
//	"w/GEN/BUCKET"   the boundaries that one stretch passed in a range of positions
//
// Each value is a format version byte, then CBOR in a checksummed zstd frame.
// The book is written together with the pages that it names, and names the
// reducer and the chain hashes that it rests on. Whatever is lost, damaged or
// out of date makes for ErrUnusable, which costs time and nothing else.
package marks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

const headKey = "head"

// graceTime keeps a replaced page for queries that have read the book before.
const graceTime = time.Minute

// ErrUnusable says that the marks can't be relied on.
var ErrUnusable = errors.New("the sweeper's marks are lost, damaged or out of date")

// ErrOutOfReach is the ErrUnusable of marks whose nodes didn't answer. A query can go on
// without them, but a sweeper that took them for lost would throw a week's work away.
var ErrOutOfReach = fmt.Errorf("%w, or out of reach", ErrUnusable)

// Book is the sweeper's progress on one room.
type Book struct {
	Version   uint64
	Reducer   string // its identity
	Window    history.Pos
	Anchors   map[string]Anchor // by replica
	Stretches []*Stretch
	Replayed  int64

	// Split is the room's earliest split as of Judged, in the report's JSON.
	Split  []byte
	Judged int64 // Unix milliseconds

	Trash []Ref // replaced entries, with the version that replaced them

	room    string
	src     source.Source
	pending []source.Mark
	fetched wait.Memo[Ref, source.Mark]
}

// Anchor ties the book to a log's contents, as far as any stretch has read it.
type Anchor struct {
	_        struct{} `cbor:",toarray"`
	Pos      history.Pos
	Chain    history.ChainHash
	Restarts map[history.Pos]bool // timeline.Log.Restarts, as far as Pos
}

// Ref names one stored entry.
type Ref struct {
	Key     string
	Version uint64
}

// New returns an empty book.
func New(src source.Source, room string, r reducer.Reducer, window history.Pos) *Book {
	return &Book{Reducer: Identity(r), Window: window, Anchors: map[string]Anchor{}, room: room, src: src}
}

// Load reads a room's book. Where there is no usable one, it returns an empty one.
func Load(ctx context.Context, src source.Source, room string, r reducer.Reducer, window history.Pos) (*Book, error) {
	book, err := load(ctx, src, room, 0)
	if err != nil {
		return nil, err
	}
	if id := Identity(r); book.Reducer != id || book.Window != window || book.Anchors == nil {
		book.Discard(func(*Stretch) bool { return true })
		book.Reducer, book.Window, book.Anchors = id, window, map[string]Anchor{}
	}
	return book, nil
}

// Newer reads the book again. Unless it has been saved since, under the same rules, it returns nil.
func (b *Book) Newer(ctx context.Context) (*Book, error) {
	book, err := load(ctx, b.src, b.room, b.Version+1)
	if err != nil || book.Reducer != b.Reducer || book.Window != b.Window || book.Anchors == nil {
		return nil, err
	}
	return book, nil
}

func load(ctx context.Context, src source.Source, room string, atLeast uint64) (*Book, error) {
	mark, err := src.Mark(ctx, room, headKey, atLeast)
	book := &Book{room: room, src: src}
	if err == nil && decode(mark.Value, book) != nil {
		book = &Book{room: room, src: src}
	}
	book.Version = mark.Version
	return book, err
}

// Keys lists a room's entries, for copying. The first is the book itself. Copy
// it before reading the room's head, or it may rest on records that the copy lacks.
func Keys(ctx context.Context, src source.Source, room string) ([]Ref, error) {
	book, err := load(ctx, src, room, 0)
	if err != nil || len(book.Stretches) == 0 {
		return nil, err
	}
	refs := []Ref{{headKey, book.Version}}
	for _, s := range book.Stretches {
		refs = append(refs, s.refs()...)
	}
	return refs, nil
}

// Discard forgets the stretches that drop picks.
func (b *Book) Discard(drop func(*Stretch) bool) {
	b.Stretches = slices.DeleteFunc(b.Stretches, func(s *Stretch) bool {
		if !drop(s) {
			return false
		}
		for _, ref := range s.refs() {
			b.retire(ref.Key)
		}
		b.Split, b.Judged = nil, 0
		return true
	})
}

func (b *Book) retire(key string) { b.Trash = append(b.Trash, Ref{key, b.next()}) }

// next is the version that the next Save will write. It follows the clock so
// that a sweeper which takes over from an old book still writes the newest.
func (b *Book) next() uint64 {
	if len(b.pending) == 0 {
		b.pending = []source.Mark{{Key: headKey, Version: max(b.Version+1, now())}}
	}
	return b.pending[0].Version
}

func now() uint64 { return uint64(time.Now().UnixNano()) }

// due reports whether an entry of the trash may be deleted at a version.
func (ref Ref) due(version uint64) bool { return ref.Version+uint64(graceTime) < version }

func (b *Book) put(key string, value any) error {
	version := b.next()
	encoded, err := encode(value)
	b.pending = append(b.pending, source.Mark{Key: key, Version: version, Value: encoded})
	return err
}

// Save stores the book together with every entry added since the last Save.
func (b *Book) Save(ctx context.Context, w source.MarkWriter) error {
	b.Version = b.next()
	b.Trash = slices.DeleteFunc(b.Trash, func(ref Ref) bool {
		old := ref.due(b.Version)
		if old {
			b.pending = append(b.pending, source.Mark{Key: ref.Key, Version: b.Version})
		}
		return old
	})
	head, err := encode(b)
	if err != nil {
		return err
	}
	batch := b.pending
	batch[0].Value, b.pending = head, nil
	// The book goes last, so that it never names a page that isn't there.
	for slices.Reverse(batch); len(batch) > 0; {
		n, size := 0, 0
		for ; n < len(batch) && size < 4<<20; n++ {
			size += len(batch[n].Value)
		}
		if err := w.PutMarks(ctx, b.room, batch[:n]); err != nil {
			return err
		}
		batch = batch[n:]
	}
	return nil
}

func (b *Book) fetcher(ctx context.Context, ref Ref) func() (source.Mark, error) {
	return func() (source.Mark, error) { return b.src.Mark(ctx, b.room, ref.Key, ref.Version) }
}

// expect starts to fetch an entry, and keeps it.
func (b *Book) expect(ctx context.Context, ref Ref) { b.fetched.Expect(ref, b.fetcher(ctx, ref)) }

// ExpectPages starts to fetch pages for Findings.
func (b *Book) ExpectPages(ctx context.Context, pages []Page) {
	for _, page := range pages {
		b.expect(ctx, page.ref())
	}
}

func (b *Book) get(ctx context.Context, ref Ref, into any) error {
	mark, err := b.fetched.Take(ref, b.fetcher(ctx, ref))
	if err == nil {
		err = decode(mark.Value, into)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	kind := ErrUnusable
	if errors.Is(err, source.ErrUnavailable) {
		kind = ErrOutOfReach
	}
	return fmt.Errorf("%w: %s: %v", kind, ref.Key, err) //nolint:errorlint // the cause must not pass for a refusal
}

// Findings reads one page.
func (b *Book) Findings(ctx context.Context, page Page) ([]*examine.Finding, error) {
	var findings []*examine.Finding
	err := b.get(ctx, page.ref(), &findings)
	return findings, err
}
