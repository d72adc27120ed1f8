package verdict

import (
	"cmp"
	"context"
	"math"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/culprit"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/listing"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// This file is all that package visit, the sweeper's driver, has of the stages. A Watch has no pass of its own, and
// saves nothing: its driver says when to read, how far to pass, when to list and what to store.

// Watch is a room that is examined again and again as it grows. It serves one visit at a time.
type Watch struct{ in *inquiry }

// NewWatch returns one with an empty book. The pace is as in Query.
func NewWatch(ctx context.Context, src source.Source, room string, r reducer.Reducer, pace uint64) *Watch {
	in := newInquiry(ctx, src, Query{Room: room, Reducer: r, Pace: pace})
	in.terms = facts.Terms{AsRead: true, Thrifty: true, OwnsBook: true}
	return &Watch{in}
}

// Begin starts a visit, with a replayer of its own. All that follows works under ctx, until end is called.
func (w *Watch) Begin(ctx context.Context) (end func()) {
	w.in.ctx, w.in.replayer = ctx, replay.New(w.in.Reducer)
	return w.in.replayer.Close
}

// Book returns the room's marks, for the driver to change and save. Only Reload replaces them, and Open may take them back.
func (w *Watch) Book() *marks.Book { return w.in.book }

// Origins numbers those of all the room's passes.
func (w *Watch) Origins() *history.Origins { return w.in.origins }

// Reload reads the stored book, and a head that covers it. It keeps the book at hand if it fails, or if that is current and of the stored version.
func (w *Watch) Reload(current *marks.Book) (source.Head, error) {
	known := w.in.book
	head, unread, err := w.in.readBookAndHead(current)
	if err = cmp.Or(err, unread); err != nil {
		w.in.book = known
	}
	return head, err
}

// Open measures all that a head has, gaps or not. It takes the book back if the logs aren't those that it read, as marks.Book.Fit does.
func (w *Watch) Open(head source.Head, cacheBytes int) error {
	w.in.cacheBytes = cacheBytes
	return w.in.measure(head)
}

// Forest returns the room's lineages, or nil unless it is open. The methods below need an open room, but for PassOptions.
func (w *Watch) Forest() *lineage.Forest {
	if w.in.extent == nil {
		return nil
	}
	return w.in.extent.Forest
}

// Close lets go of what Open has read.
func (w *Watch) Close() { w.in.extent = nil }

// PassOptions returns those that every pass has, in this visit. The pass calls forest once it needs the room open.
func (w *Watch) PassOptions(hints *pass.Hints, forest func() (*lineage.Forest, error)) pass.Options {
	return w.in.passOptions(hints, forest)
}

// Collators is how many of some cores a pass may collate on.
func (w *Watch) Collators(cores int) int { return w.in.extent.Collators(cores) }

// Resume has a pass work from the book's newest state that fits, and from earlier ones while it finds that it has guessed wrong.
// The work must rewind the book to the state that it is given, or with nil to the room's beginning. What is left then holds under this reducer.
func (w *Watch) Resume(p *pass.Pass, work func(from *marks.Snapshot) error) error {
	_, err := w.in.resume(p, math.MaxUint64, func(from *marks.Snapshot) error {
		w.in.trust = math.MaxUint64
		return work(from)
	})
	return err
}

// HasStoodIn is replay.Replayer.HasStoodIn, for this visit.
func (w *Watch) HasStoodIn() bool { return w.in.replayer.HasStoodIn() }

// SettlePrelude decides all the finds of a log's prelude, so that it can be stored.
func (w *Watch) SettlePrelude(l *timeline.Log) error { return w.in.input().Settle(l, facts.AnyFind) }

// Unwatched says which replica in use has had no cut since a gap, or nothing. Most of its splits can't be seen.
func (w *Watch) Unwatched() string { return listing.Unwatched(w.in.extent) }

// These are package listing's, for the driver and for those who read what it stores.
type (
	Driver   = listing.Driver
	Occasion = listing.Occasion
	Listing  = listing.Listing
	Listed   = listing.Listed
	Suspect  = listing.Suspect
)

// ListedSplits is the most that are listed of one room.
const ListedSplits = listing.ListedSplits

// List turns a room's last listing into its next. It fails with pass.ErrWrongGuess if the driver's pass must first go back.
func (w *Watch) List(last *listing.Listed, o listing.Occasion) error {
	return listing.Make(w.in.input(), last, o)
}

// DoubtsReducer reports whether it has failed on so many of a pass's records that a listing must try it.
func DoubtsReducer(t *pass.Tally) bool {
	return t.Failed >= culprit.TrialFailures && 2*t.Failed > t.Tried
}

// Overtaken reports whether a pass failed only because records that its state names have expired.
func Overtaken(err error) bool { return overtaken(err) }
