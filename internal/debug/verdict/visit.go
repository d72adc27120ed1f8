package verdict

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// visit is one call of Sweep.
type visit struct {
	*inquiry
	deadline time.Time
	live     bool
	backlog  history.Pos // about how many events some pair has yet to compare
	heavy    bool

	turn    chan struct{} // guards the book and what follows; not a mutex, since the book reads marks meanwhile
	tallies map[uint64]*tally
	moved   bool
	passed  int64 // events
	stirred bool  // something was seen that may change the earliest split
	behind  bool
}

// open reads the book and the head. Gaps and silence don't stop a sweep: it examines what there is.
func (v *visit) open() (room *timeline.Room, err error) {
	head, unread, err := v.readBookAndHead()
	if err = cmp.Or(err, unread); err != nil {
		return nil, err
	}
	room = timeline.At(v.ctx, v.src, v.Room, head)
	ends := map[string]history.Pos{}
	for _, l := range room.Logs {
		anchor := v.book.Anchors[l.Replica].Pos
		// Work must not be thrown away over a record that is only out of reach for now.
		if i := slices.IndexFunc(l.Missing, func(m source.Missing) bool { return m.Reason == source.Unavailable }); i >= 0 {
			return nil, &source.MissingError{Missing: l.Missing[i : i+1]}
		}
		if anchor > l.End && l.Tail != source.Closed && l.Tail != source.Sealed {
			return nil, &source.MissingError{Missing: []source.Missing{{Range: source.Range{Replica: l.Replica, From: l.End + 1, To: anchor}, Reason: source.Unflushed}}}
		}
		if v.live, ends[l.Replica] = v.live || l.Tail == source.Live, l.End; anchor == 0 {
			v.backlog = max(v.backlog, l.End-l.Expired)
		}
	}
	for _, s := range v.book.Stretches {
		if left := func(side int) history.Pos { return max(ends[s.Replicas[side]], s.At[side]) - s.At[side] }; !s.Done {
			v.backlog = max(v.backlog, min(left(0), left(1)))
		}
		v.stirred = v.stirred || v.book.Judged == 0 && len(s.Pages) > 0
	}
	return room, nil
}

// survey matches the book to the logs.
func (v *visit) survey(room *timeline.Room) (err error) {
	if v.extent, err = measure(room, v.Query, v.book, func(*timeline.Room, []*timeline.Log) {}); err != nil {
		return err
	}
	v.replayer, v.tallies = replay.New(v.Reducer, int(min(4*v.backlog+64, 1<<16))), map[uint64]*tally{}
	v.weave()
	v.book.Discard(func(s *marks.Stretch) bool {
		return !slices.ContainsFunc(v.threads, func(t *thread) bool { return t.saved == s })
	})
	return nil
}

// expire forgets the work that lies wholly before retention.
func (v *visit) expire() error {
	for _, t := range v.threads {
		if t.saved == nil {
			continue
		}
		expired := examine.Boundary{From: [2]history.Pos{t.logs[0].Expired, t.logs[1].Expired}}
		if slices.ContainsFunc(t.saved.Pages, func(p marks.Page) bool { return p.Healed < expired.Clock() }) && expired.From[0] > 0 {
			if err := t.findRangeStart(); err != nil && !errors.Is(err, marks.ErrUnusable) {
				return err
			}
			if v.book.DropPages(t.saved, t.rangeFrom) {
				delete(v.tallies, t.saved.Generation) // it knows pages by their numbers
				v.moved, v.stirred = true, true
			}
		}
		v.moved = v.book.DropBoundaries(t.saved, expired.From[0]) || v.moved
	}
	return nil
}

// advance sweeps one thread, from the start if its marks fail it.
func (v *visit) advance(t *thread) error {
	err := v.advanceFromMarks(t)
	if errors.Is(err, marks.ErrUnusable) && !errors.Is(err, marks.ErrOutOfReach) || errors.Is(err, examine.ErrStale) {
		v.locked(func() { v.book.Discard(func(s *marks.Stretch) bool { return s == t.saved }) })
		t.saved = nil
		err = v.advanceFromMarks(t)
	}
	return err
}

func (v *visit) locked(do func()) {
	v.turn <- struct{}{}
	defer func() { <-v.turn }()
	do()
}

func (v *visit) advanceFromMarks(t *thread) error {
	if t.saved != nil && t.saved.Done {
		return nil
	}
	tally, err := v.tallyFor(t)
	if err != nil {
		return err
	}
	var passed []examine.Boundary
	var events int64
	at, whole, stirred := t.from.Boundary, t.empty, false
	if !t.empty {
		t.SkipRagged = v.live
		held := false // results past the first that can't be kept are only looked at
		t.from.Start, err = t.Examine(v.ctx, t.from, func(r *examine.Result) error {
			v.examined.Add(int64(r.Events))
			stirred = stirred || !r.Calm()
			if r.Final && !held && r.Settled {
				var err error
				if whole, err = t.finished(); err != nil {
					return err
				}
			}
			if held = held || !r.Settled || r.Ragged && !whole; held {
				return nil
			}
			if at, events = r.To, events+int64(r.Events); !r.Final {
				passed = append(passed, at)
			}
			if err := tally.ledger.Absorb(r); err != nil || r.Final || time.Now().Before(v.deadline) && (v.heavy || events < lightEvents) {
				return err
			}
			return errSliceOver
		})
	} else if whole, err = t.finished(); err != nil || !whole {
		return err
	}
	behind := errors.Is(err, errSliceOver)
	if err != nil && !behind {
		return err
	}
	moved := at.From != t.from.From || whole
	if moved && !t.empty {
		if t.from, err = t.PlaceAt(t.from, at); err == nil {
			err = tally.ledger.Resolve()
		}
		if err != nil {
			return err
		}
	}

	v.turn <- struct{}{}
	defer func() { <-v.turn }()
	v.stirred, v.behind, v.moved = v.stirred || stirred || len(tally.ledger.Found) > 0, v.behind || behind, v.moved || moved
	if v.passed += events; !moved {
		return nil
	}
	if t.saved == nil {
		t.saved = v.begin(t)
	}
	if t.saved.Done, t.saved.Empty, t.saved.Examined = whole, t.empty, t.saved.Examined+events; t.empty {
		return nil
	}
	if err := v.book.Move(t.saved, t.from, passed); err != nil {
		return err
	}
	v.tallies[t.saved.Generation] = tally
	return tally.file(v.ctx, v.book, t.saved)
}

// begin adds a thread's stretch to the book.
func (v *visit) begin(t *thread) *marks.Stretch {
	return v.book.Begin([2]string{t.logs[0].Replica, t.logs[1].Replica}, [2]history.Pos{t.Lives[0].Base, t.Lives[1].Base})
}

// finished reports whether no later record can add to the thread.
func (t *thread) finished() (bool, error) {
	if !t.Lives[0].Replaced && !t.Lives[1].Replaced {
		return false, nil
	}
	ended := 0
	if !t.Lives[0].Replaced {
		ended = 1
	}
	last, err := t.Lives[ended].Last()
	if err != nil || t.Lives[1-ended].Replaced {
		return err == nil, err
	}
	other, err := t.Lives[1-ended].Last()
	return err == nil && other.Cut.Contains(last.Cut), err
}

// anchor ties the book to each log, as far as any stretch has read it.
func (v *visit) anchor() error {
	for _, t := range v.threads {
		for side, l := range t.logs {
			if t.saved == nil {
				continue
			}
			pos := max(t.saved.At[side], t.saved.At[2*side])
			if pos <= v.book.Anchors[l.Replica].Pos || len(l.Lacks(pos, pos)) > 0 {
				continue
			}
			chain, err := l.ChainAt(pos)
			if err != nil {
				return err
			}
			restarts := maps.Clone(l.Restarts)
			maps.DeleteFunc(restarts, func(at history.Pos, _ bool) bool { return at > pos })
			v.book.Anchors[l.Replica] = marks.Anchor{Pos: pos, Chain: chain, Restarts: restarts}
		}
	}
	return nil
}

// list works out the room's earliest split, just as a query would.
func (v *visit) list() error {
	err := v.eachThread(func(t *thread) error {
		if t.SkipRagged = false; !v.behind {
			return t.examine(false)
		}
		_, _, err := t.prepare(false)
		return err
	})
	if err != nil {
		return err
	}
	v.book.Split, v.book.Judged = nil, time.Now().UnixMilli()
	if err := v.examineRestores(); err != nil {
		return err
	}
	first, err := v.firstSplit(false)
	if first == nil {
		return err
	}
	culprit, err := v.name(first)
	var refused *refusal
	if errors.As(err, &refused) {
		return nil // most likely a room with another reducer
	} else if err != nil {
		return err
	}
	culprit.Evidence.Values, culprit.Evidence.WithPayload, culprit.Proof = nil, nil, nil // the book is read by every query
	maps.DeleteFunc(culprit.Evidence.Payloads, func(_ string, payload json.RawMessage) bool { return len(payload) > 1024 })
	v.book.Split, err = json.Marshal(culprit)
	return err
}
