package replay

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"example.com/splitpoint/internal/debug/timeline"
)

// Result is what one replay came to. It says how far that holds, also for a record with no keys.
type Result struct {
	Record        *timeline.Entry // with the keys that the event was given
	Before, After []Value         // one for each of those
	Status        Status
	// FitsAnotherSpelling says that it is Unsure since the spelling of its inputs matters, and that one gives the record.
	FitsAnotherSpelling bool

	said     reach
	spelling *spelling // nil for the canonical one
	brokeOff bool      // it threw, and what that left is why it is Unsure
	hadAll   bool      // no key of the state was left out
	isUnmade bool      // it only stands for a replay whose wants are known
	settled  bool      // what it still asks for is known to be absent
}

func (x Result) failed(status Status) Result {
	x.Status, x.After = status, failed(len(x.Before), status)
	return x
}

// Asks reports whether the event needs a key that it wasn't given. The outcome is then unknown, until Replayer.Fetch has gone on from it.
func (x Result) Asks() bool { return x.Lacked() || !x.settled && x.said.unwatched }

// Lacked is Asks, unless the reducer only can't tell.
func (x Result) Lacked() bool {
	// A guess says nothing of other keys, unless it names them.
	return !x.settled && (len(x.said.others) > 0 || !x.IsGuess() && (x.said.beyond || x.said.reached))
}

// IsGuess reports whether the outcome goes by more than the values, such as the order of their members. It can only confirm its own record.
func (x Result) IsGuess() bool { return x.said.beyond && x.said.threw }

// Deferred reports whether a replica would have put the event off, and so wouldn't hold it yet.
func (x Result) Deferred() bool { return x.said.deferred }

// HadEnough reports whether more keys could have made no difference: it had them all, or the reducer vouches for that.
func (x Result) HadEnough() bool { return !x.Asks() && (x.hadAll || x.said.confined) }

// Verdict holds a replay from a record's own inputs against that record. It judges the reducer, so a throw that leaves another outcome is Wrong.
func (x Result) Verdict() Verdict {
	switch {
	case x.Asks():
		return Unknown
	case x.brokeOff:
		return Wrong
	case x.Status == Sure && MayDifferInPrint(x.Record, x.After):
		return Unknown
	}
	return x.onItsKeys()
}

// onItsKeys is Verdict for a caller that judges the record, and takes the keys which that lists for all that it had to.
func (x Result) onItsKeys() Verdict {
	switch x.Status {
	case Unsure:
		return Unknown
	case Rejected:
		return Wrong
	case Sure:
	}
	for i := range x.After {
		if x.departsIn(i) {
			return Wrong
		}
	}
	return Right
}

// ErrVaries is the refusal for what rests on an event that has several outcomes.
var ErrVaries = errors.New("the reducer isn't deterministic: it gives that event two outcomes from one input")

// RequireOneOutcome fails with ErrVaries if a replay Varies.
func (r *Replayer) RequireOneOutcome(x Result, deadline time.Time) error {
	varies, err := r.Varies(x, deadline)
	if varies {
		return ErrVaries
	}
	return err
}

// Varies repeats a replay as Repeat does, and reports whether it has two outcomes. Its own may be the rare one, so that is held against one more.
func (r *Replayer) Varies(x Result, deadline time.Time) (bool, error) {
	done, err := r.Repeat(x.Record, x.Before, deadline)
	if done.Varied || err != nil || x.Status != Sure || x.Record.Whole() {
		return done.Varied, err
	}
	again, err := r.runKeyed(Result{Record: x.Record, Before: x.Before, spelling: x.spelling})
	return err == nil && again.Status == Sure && departsFrom(again, x), err
}

// Departures returns the keys that aren't left as the record has them. One that it doesn't list must be as it was.
func (x Result) Departures() (keys []string) {
	record := cmp.Or(x.Record.Original, x.Record)
	for i, c := range x.Record.Changes {
		if x.Status != Sure && record.Change(c.Key) != nil || x.Status == Sure && x.departsIn(i) {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

func (x Result) departsIn(i int) bool {
	key, want := x.Record.Changes[i], x.Before[i].Seen
	if x.Record.Original == nil {
		want = key.After
	} else if listed := x.Record.Original.Change(key.Key); listed != nil {
		want = listed.After
	}
	return !bytes.Equal(x.After[i].Seen, want)
}
