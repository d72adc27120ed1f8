package pass

import (
	"cmp"
	"errors"
	"maps"

	"example.com/splitpoint/history"
)

// A step that shows a guess to be wrong returns a wrongGuess, which says what it has shown.
// Only learn writes the pass's hints, on the way out of an exported method. So they hold still during a round.

// Hints names the events about which a guess was wrong.
type Hints struct {
	Late  map[history.Dot]bool // they came after all
	Tying map[history.Dot]bool // they touch other keys on other lanes
	// Recorded has the events that a log came to hold after all, and whose parents may move a skipped one.
	Recorded map[history.Dot]bool
	// Explained has the checks whose hidden change a later event puts a key to.
	Explained map[history.Place]bool
	// Telling pairs a check, or the end of a lane, with a later record whose drift bears on what was made of it.
	// Its value is the record that showed that.
	Telling map[[2]history.Place]history.Place
	// Twice is the same for a check, and the find of its key, which had drifted again.
	Twice map[redrift]history.Place
	// Loads has the restores that are expected to change a key, since other loads of their source did.
	Loads map[changedLoad]bool
}

type changedLoad struct {
	key string
	at  history.Place
}

// Len counts the hints.
func (h *Hints) Len() int {
	return len(h.Late) + len(h.Tying) + len(h.Recorded) + len(h.Explained) + len(h.Telling) + len(h.Twice) + len(h.Loads)
}

func (h *Hints) add(more Hints) {
	h.Late = extend(h.Late, more.Late)
	h.Tying = extend(h.Tying, more.Tying)
	h.Recorded = extend(h.Recorded, more.Recorded)
	h.Explained = extend(h.Explained, more.Explained)
	h.Telling = extend(h.Telling, more.Telling)
	h.Twice = extend(h.Twice, more.Twice)
	h.Loads = extend(h.Loads, more.Loads)
}

func extend[K comparable, V any](set, more map[K]V) map[K]V {
	if set == nil {
		return maps.Clone(more)
	}
	maps.Copy(set, more)
	return set
}

// wrongGuess is an ErrWrongGuess, with the hints that will keep the pass from making that guess again.
type wrongGuess struct{ hints Hints }

func (*wrongGuess) Error() string { return ErrWrongGuess.Error() }
func (*wrongGuess) Unwrap() error { return ErrWrongGuess }

func isWrongGuess(err error) bool { return errors.Is(err, ErrWrongGuess) }

func errLate(dot history.Dot) error {
	return &wrongGuess{Hints{Late: map[history.Dot]bool{dot: true}}}
}

func errTying(dot history.Dot) error {
	return &wrongGuess{Hints{Tying: map[history.Dot]bool{dot: true}}}
}

func errRecorded(dot history.Dot) error {
	return &wrongGuess{Hints{Recorded: map[history.Dot]bool{dot: true}}}
}

func errExplained(check history.Place) error {
	return &wrongGuess{Hints{Explained: map[history.Place]bool{check: true}}}
}

func errTelling(misread, drift, shownBy history.Place) error {
	return &wrongGuess{Hints{Telling: map[[2]history.Place]history.Place{{misread, drift}: shownBy}}}
}

func errTwice(again redrift, shownBy history.Place) error {
	return &wrongGuess{Hints{Twice: map[redrift]history.Place{again: shownBy}}}
}

// joinGuesses returns the first error of two. If both are wrong guesses it gets the hints of both, so that the pass goes back once.
func joinGuesses(first, second error) error {
	x, _ := errors.AsType[*wrongGuess](first)
	y, _ := errors.AsType[*wrongGuess](second)
	if x != nil && y != nil {
		x.hints.add(y.hints)
	}
	return cmp.Or(first, second)
}

// learn takes the hints of an error, and those of the drifts that were misdated on the way to it. It returns the error.
func (p *Pass) learn(err error) error {
	for _, shown := range []error{p.misdated, err} {
		if guess, ok := errors.AsType[*wrongGuess](shown); ok {
			p.opt.Hints.add(guess.hints)
		}
	}
	return err
}
