package replay

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

const (
	shelfStates = 6
	// What the shelf remembers by hash is forgotten all at once, past these.
	shelfMoves, shelfTextBytes = 1 << 20, 64 << 20
	// A state that took this many events to reach is saved, so that a bisection's next probe starts near it.
	saveAfter = 1024
)

// shelf has the states that a reducer.Holder holds for a replayer.
//
// A held state moves on with each event, and to branch costs a load. So any state
// stands in for another with its hash, and two orders that come to one hash share
// what follows. A stand-in never convicts a record, and never serves as evidence.
type shelf struct {
	loaded    []*loaded // least recently used first
	moves     map[xxh3.Uint128][]byte
	texts     map[string][]byte // by hash
	textBytes int
}

type loaded struct {
	reducer.Held
	build string
	at    *wholeState
	exact bool // it is that very state, and not a stand-in
}

var (
	errNotHeld = errors.New("the reducer holds no states")
	errAstray  = errors.New("a state's events no longer lead to its hash")
)

// Close releases the states that the reducer holds. The replayer may still be used.
func (r *Replayer) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.shelf.loaded {
		l.Close()
	}
	r.shelf.loaded = nil
}

// stepHeld is step, unless the reducer holds no states.
func (r *Replayer) stepHeld(e *timeline.Entry, s *wholeState) (after Value, held bool, err error) {
	event := eventOf(e)
	if s.from != nil && s.event.Build != event.Build { // each build holds its own
		text, known, err := r.text(s)
		if !known {
			return Value{Status: Unsure}, true, err
		}
		s = &wholeState{hash: s.hash, text: text, exact: s.exact}
	}
	move := xxh3.Hash128(slices.Concat(s.hash, []byte("\x00"+event.Build+"\x00"+event.ID.String()+"\x00"), event.Payload))
	event.Payload = bytes.Clone(event.Payload) // or the state would pin its block
	next := &wholeState{from: s, event: event, exact: s.exact}
	try := func(exact bool) error {
		return r.with(s, event.Build, exact, func(l *loaded) (err error) {
			next.hash, err = r.advance(l, []reducer.Event{event})
			l.at = next
			return err
		})
	}
	understood, err := guard(e.ID, func() (err error) {
		if next.hash = r.shelf.moves[move]; next.hash == nil || s.exact {
			err = try(s.exact)
		}
		convicts := bytes.Equal(s.hash, e.Changes[0].Before) && !bytes.Equal(next.hash, e.Changes[0].After)
		if !s.exact && (convicts && err == nil || errors.Is(err, errAstray) || errors.Is(err, reducer.ErrRejected)) {
			err = try(true)
		}
		if held = !errors.Is(err, errNotHeld); !held || errors.Is(err, errAstray) {
			next.hash = nil
			return nil
		}
		return err
	})
	switch {
	case !understood:
		return Value{Status: Rejected}, true, err
	case next.hash == nil:
		return Value{Status: Unsure}, held, nil
	case r.shelf.moves == nil || len(r.shelf.moves) >= shelfMoves:
		r.shelf.moves = map[xxh3.Uint128][]byte{}
	}
	r.shelf.moves[move] = next.hash
	return next.value(), true, nil
}

// text returns a state that has been resolved, as the reducer is given it.
func (r *Replayer) text(s *wholeState) (text []byte, known bool, err error) {
	if s.from == nil {
		return s.text, true, nil
	}
	_, err = guard(s.event.ID, func() error {
		err := r.with(s, s.event.Build, true, func(l *loaded) (err error) {
			text, err = l.Save()
			return err
		})
		if known = err == nil; errors.Is(err, errAstray) {
			return nil
		}
		return err
	})
	return text, known, err
}

// with has the reducer hold a state for some work.
func (r *Replayer) with(s *wholeState, build string, exact bool, work func(*loaded) error) error {
	for tries := 1; ; tries++ {
		l, err := r.hold(s, build, exact)
		if err == nil {
			err = work(l)
		}
		if err == nil {
			r.shelf.put(l)
			return nil
		} else if l != nil {
			l.Close()
		}
		// All that are on the shelf may have been lost together.
		if !errors.Is(err, reducer.ErrUnloaded) || tries > shelfStates+1 {
			return err
		}
	}
}

// hold brings the nearest earlier state that is held or saved up to s.
func (r *Replayer) hold(s *wholeState, build string, exact bool) (l *loaded, err error) {
	var events []reducer.Event
	for from := s; l == nil; from = from.from {
		text, saved := r.shelf.texts[string(from.hash)]
		if saved = saved && !exact; from.from == nil {
			text, saved = from.text, true
		}
		if l = r.shelf.take(from, build, exact); l == nil && !saved {
			events = append(events, from.event)
		} else if l == nil {
			held, err := reducer.Load(r.reducer, build, text)
			if err != nil {
				return nil, err
			} else if held == nil {
				return nil, errNotHeld
			}
			l = &loaded{Held: held, build: build, exact: from.from == nil}
		}
	}
	if l.at = s; len(events) == 0 {
		return l, nil
	}
	slices.Reverse(events)
	hash, err := r.advance(l, events)
	switch {
	case errors.Is(err, reducer.ErrRejected), err == nil && !bytes.Equal(hash, s.hash):
		return l, errAstray
	case err == nil && len(events) >= saveAfter:
		var text []byte
		if text, err = l.Save(); err == nil {
			r.shelf.remember(hash, text)
		}
	}
	return l, err
}

func (r *Replayer) advance(l *loaded, events []reducer.Event) ([]byte, error) {
	r.calls.Add(int64(len(events)))
	hash, err := l.Apply(events...)
	if err != nil {
		return nil, err
	}
	return canonical(events[len(events)-1].ID, hash)
}

// take removes a state from the shelf, or one that may stand in for it. It returns nil if there is none.
func (h *shelf) take(s *wholeState, build string, exact bool) *loaded {
	for i, l := range slices.Backward(h.loaded) {
		if very := l.exact && l.at == s; l.build == build && (very || !exact && bytes.Equal(l.at.hash, s.hash)) {
			h.loaded, l.exact = slices.Delete(h.loaded, i, i+1), very
			return l
		}
	}
	return nil
}

func (h *shelf) put(l *loaded) {
	if h.loaded = append(h.loaded, l); len(h.loaded) > shelfStates {
		h.loaded[0].Close()
		h.loaded = slices.Delete(h.loaded, 0, 1)
	}
}

func (h *shelf) remember(hash, text []byte) {
	if h.texts == nil || h.textBytes > shelfTextBytes {
		h.texts, h.textBytes = map[string][]byte{}, 0
	}
	h.texts[string(hash)], h.textBytes = text, h.textBytes+len(text)
}
