package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

const (
	shelfStates = 6
	// What the shelf remembers by hash is forgotten all at once, past these.
	shelfMoves, shelfTextBytes = 1 << 20, 64 << 20
	// A state that took this many events to reach is saved, so that a bisection's next probe starts near it.
	saveAfter = 1024
	// One that took this many, to try an event on the very state, is saved as that. A rejection costs the held state.
	saveExactAfter = 16
	// A call to a command costs as much as several events, so a state is sent those that are likely
	// to follow too: as many as it has had, within these.
	leastAhead, mostAhead = 15, 255
)

// shelf has the states that a reducer.Holder holds for a replayer.
//
// A held state moves on with each event, and to branch costs a load. So any state
// stands in for another with its hashes, and two orders that come to those share
// what follows. A stand-in never convicts a record, and never serves as evidence.
type shelf struct {
	loaded    []*loaded // least recently used first
	moves     map[xxh3.Uint128]hashes
	texts     map[string][]byte // by likeness
	exact     map[*wholeState][]byte
	textBytes int
	hides     bool // the reducer gives own hashes, so its hash alone doesn't tell states apart
	ordered   bool // the reducer has said that the order of fields may matter to it
}

type loaded struct {
	reducer.Held
	build  string
	at     *wholeState
	lacks  []reducer.Event // to be at that state; none on the shelf
	events int             // that it has had
	exact  bool            // it is that very state, and not a stand-in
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
func (r *Replayer) stepHeld(e *timeline.Entry, s *wholeState, ahead func(most int) []*timeline.Entry) (after Value, held bool, err error) {
	if s.from != nil && history.UnmarkedBuild(s.event.Build) != e.Build() { // each build holds its own
		text, known, err := r.text(s)
		if !known {
			return Value{Status: Unsure}, true, err
		}
		s = &wholeState{hashes: hashes{hash: s.hash}, text: text, exact: s.exact}
	}
	next := s.then(e)
	next.event.Threw = new(bool)
	understood, err := guard(e.ID, func() (err error) {
		var guessed []*timeline.Entry // one of these may fail only because it meets a state that no replica had
		if next.hashes = r.shelf.moves[r.shelf.move(next)]; next.hash == nil && !s.exact {
			err = r.with(s, e.Build(), false, func(l *loaded) error {
				guessed = ahead(min(max(l.events, leastAhead), mostAhead))
				return r.advance(l, next, guessed)
			})
		}
		convicts := bytes.Equal(s.hash, e.Changes[0].Before) && !bytes.Equal(next.hash, e.Changes[0].After)
		unproved := err != nil && len(guessed) > 0 || errors.Is(err, errAstray) || errors.Is(err, reducer.ErrRejected)
		if unproved || err == nil && (convicts || s.exact) {
			err = r.with(s, e.Build(), true, func(l *loaded) error {
				if err := r.saveExact(l); err != nil {
					return err
				}
				return r.advance(l, next, nil)
			})
		}
		if held = !errors.Is(err, errNotHeld); !held || errors.Is(err, errAstray) {
			next.hash = nil
			return nil
		}
		return err
	})
	switch {
	case !understood:
		after, err = r.rejection(e, s, *next.event.Threw, err)
		return after, true, err
	case next.hash == nil:
		return Value{Status: Unsure}, held, nil
	}
	return next.value(), true, nil
}

// then returns the state that an event makes of another, as yet with no hash.
func (s *wholeState) then(e *timeline.Entry) *wholeState {
	event := eventOf(e)
	event.Payload = bytes.Clone(event.Payload) // or the state would pin its block
	return &wholeState{from: s, event: event, exact: s.exact}
}

// likeness is equal for states that may stand in for each other.
func (h *shelf) likeness(s *wholeState) string {
	if h.hides && s.from == nil { // no hash covers what a snapshot hides
		digest := xxh3.Hash128(s.text).Bytes()
		return string(digest[:])
	}
	return string(s.hash) + "\x00" + string(s.own)
}

// move is a digest of the event that made a state, and of the likeness before it.
func (h *shelf) move(s *wholeState) xxh3.Uint128 {
	return xxh3.Hash128(slices.Concat([]byte(h.likeness(s.from)+"\x00"+s.event.Build+"\x00"+s.event.ID.String()+"\x00"), s.event.Payload))
}

// text returns a state that has been resolved, as the reducer is given it.
func (r *Replayer) text(s *wholeState) (text []byte, known bool, err error) {
	if s.from == nil {
		return s.text, true, nil
	}
	_, err = guard(s.event.ID, func() error {
		err := r.with(s, s.event.Build, true, func(l *loaded) (err error) {
			if _, err = r.send(l); err == nil {
				text, err = l.Save()
			}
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

// hold takes the nearest earlier state that is held or saved, and notes the events that it lacks.
func (r *Replayer) hold(s *wholeState, build string, exact bool) (l *loaded, err error) {
	var lacks []reducer.Event
	for from := s; l == nil; from = from.from {
		text, saved := r.shelf.texts[r.shelf.likeness(from)]
		very, isVery := r.shelf.exact[from]
		if from.from == nil {
			very, isVery = from.text, true
		}
		if saved = saved && !exact; isVery {
			text, saved = very, true
		}
		if l = r.shelf.take(from, build, exact); l == nil && !saved {
			lacks = append(lacks, from.event)
		} else if l == nil {
			held, err := reducer.Load(r.reducer, build, text)
			if held == nil {
				return nil, cmp.Or(err, errNotHeld)
			}
			l = &loaded{Held: held, build: build, exact: isVery}
		}
	}
	slices.Reverse(lacks)
	if l.at, l.lacks = s, lacks; len(lacks) < saveAfter {
		return l, nil
	}
	if _, err := r.send(l); err != nil {
		return l, err
	}
	text, err := l.Save()
	if err == nil {
		r.shelf.remember(s, text)
	}
	return l, err
}

// saveExact saves a state that is no stand-in, if that spares the next such one a long replay.
func (r *Replayer) saveExact(l *loaded) error {
	if len(l.lacks) < saveExactAfter {
		return nil
	}
	if _, err := r.send(l); err != nil {
		return err
	}
	text, err := l.Save()
	if err == nil {
		r.shelf.remember(l.at, text)
		r.shelf.exact[l.at] = text
	}
	return err
}

// advance finds the hash of the state that follows a held one, and of those that some more events make of it.
func (r *Replayer) advance(l *loaded, next *wholeState, ahead []*timeline.Entry) error {
	states, events := []*wholeState{next}, []reducer.Event{next.event}
	for _, e := range ahead {
		if e.Kind == history.Restore || e.Kind == history.Event && e.Build() != l.build {
			break
		} else if e.Kind == history.Event {
			states, events = append(states, states[len(states)-1].then(e)), append(events, eventOf(e))
		}
	}
	reached, err := r.send(l, events...)
	if r.shelf.moves == nil || len(r.shelf.moves) >= shelfMoves {
		r.shelf.moves = map[xxh3.Uint128]hashes{}
	}
	for i, h := range reached {
		states[i].hashes, r.shelf.moves[r.shelf.move(states[i])], l.at = h, h, states[i]
	}
	return err
}

// send gives a held state the events that it lacks, and then some more, whose hashes it returns.
func (r *Replayer) send(l *loaded, more ...reducer.Event) ([]hashes, error) {
	lacked, events := len(l.lacks), append(l.lacks, more...) //nolint:gocritic // lacks is used up
	if l.lacks, l.events = nil, l.events+len(events); len(events) == 0 {
		return nil, nil
	}
	r.calls.Add(int64(len(events)))
	r.noteBuild(events[0].Build) // a held state is of one build
	events[0].Ordered = &r.shelf.ordered
	given, err := l.Apply(events...)
	own := reducer.OwnHashes(l.Held)
	if err == nil && (len(given) != len(events) || own != nil && len(own) != len(events)) {
		err = fmt.Errorf("it gave %d hashes and %d own hashes for %d events", len(given), len(own), len(events))
	}
	reached := make([]hashes, len(given))
	for i := 0; i < len(given) && err == nil; i++ {
		if reached[i].hash, err = canonical(events[i].ID, canon.Usual, given[i]); own != nil {
			reached[i].own, r.shelf.hides = bytes.Clone(own[i]), true
		}
	}
	if err != nil {
		return nil, err
	} else if lacked > 0 && !bytes.Equal(reached[lacked-1].hash, l.at.hash) {
		return nil, errAstray
	}
	return reached[lacked:], nil
}

// take removes a state from the shelf, or one that may stand in for it. It returns nil if there is none.
func (h *shelf) take(s *wholeState, build string, exact bool) *loaded {
	likeness := h.likeness(s)
	for i, l := range slices.Backward(h.loaded) {
		if very := l.exact && l.at == s; l.build == build && (very || !exact && h.likeness(l.at) == likeness) {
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

func (h *shelf) remember(s *wholeState, text []byte) {
	if h.texts == nil || h.textBytes > shelfTextBytes {
		h.texts, h.exact, h.textBytes = map[string][]byte{}, map[*wholeState][]byte{}, 0
	}
	h.texts[h.likeness(s)], h.textBytes = text, h.textBytes+len(text)
}
