// Package replay runs recorded events through a reducer: singly, to check a
// record, and in runs, to construct the state at a cut that a replica never
// passed through. It owns what a replay is given and what its outcome means: the
// order of fields, rejections, whole states' snapshots, and outcomes that vary.
package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// Value is a key's value during replay. It keeps what a later replay from it needs of the Result that made it.
type Value struct {
	Seen []byte // what a replica would record: canonical JSON, or nothing for an absent key
	// Status is Sure unless some replay on the way to this value failed.
	Status Status
	// Partial says that the event also wrote to a key that it wasn't given, and so may have needed that.
	Partial bool
	// Confined says that the reducer vouches for the opposite: the event neither read nor wrote another.
	Confined bool
	// Threw says that the value is Unsure or Rejected because the reducer broke off. A Rejected one is then as it was before.
	Threw bool
	// Guessed says, with Threw, that the reducer gave an answer which can only confirm a record.
	Guessed bool
	// Lacked says that the reducer asked for a key that it wasn't given.
	Lacked bool
	whole  *wholeState
}

// Status says how far a Value can be trusted.
type Status uint8

const (
	// Sure values can be compared.
	Sure Status = iota
	// Unsure values couldn't be worked out, and say nothing either way.
	Unsure
	// Rejected values come from an event that the reducer doesn't understand.
	Rejected
)

// Replayer counts a reducer's work. It is safe for concurrent use.
type Replayer struct {
	*memory
	calls   atomic.Int64
	repeats bool                     // its calls are reducer.Event.Repeated
	samples bool                     // see ForSamples
	await   func(*reducer.Call) bool // nil, except in a task of Together
}

// memory is what a replayer shares with its forks.
type memory struct {
	reducer  reducer.Reducer
	standing standing

	repetitions repetitions

	keepsDigits      bool // see Unrounded
	skipsIdleRepeats bool
	skippedARepeat   atomic.Bool
	stoodIn          atomic.Bool

	mu       sync.Mutex // for all work on whole states, since each is worked out from the one before
	outcomes outcomeCache
	forest   *lineage.Forest // only once a restore has named no source
	shelf    shelf
	lent     map[place][]byte // see Borrowing
}

// New returns a replayer.
func New(r reducer.Reducer) *Replayer { return &Replayer{memory: &memory{reducer: r}} }

// ForReading returns a replayer for states that are shown. It takes a repeat that kept a whole state's hash as ignored.
// A verdict can't: had the repeat changed what no hash covers, a later event would be blamed.
func ForReading(r reducer.Reducer) *Replayer {
	return &Replayer{memory: &memory{reducer: r, skipsIdleRepeats: true}}
}

// Unrounded returns a replayer of the same reducer that keeps all the digits of a keyed outcome, whatever its record's run did.
func (r *Replayer) Unrounded() *Replayer {
	return &Replayer{memory: &memory{reducer: r.reducer, keepsDigits: true}}
}

// SkippedARepeat reports whether a replayer for reading has taken a repeat as ignored.
func (r *Replayer) SkippedARepeat() bool { return r.skippedARepeat.Load() }

// Fork returns a replayer with a count of its own, so that many cores don't take turns at one counter.
func (r *Replayer) Fork() *Replayer { return &Replayer{memory: r.memory} }

// Count adds calls that another replayer has made.
func (r *Replayer) Count(calls int64) { r.calls.Add(calls) }

// Calls counts the reducer calls so far.
func (r *Replayer) Calls() int64 { return r.calls.Load() }

// Before returns the values that a replica held before an event, one for each key.
func Before(e *timeline.Entry) []Value {
	values := make([]Value, len(e.Changes))
	for i := range values {
		values[i] = BeforeKey(e, i)
	}
	return values
}

// BeforeKey returns the value that a replica held for an event's i-th key.
func BeforeKey(e *timeline.Entry, i int) Value {
	if e.Whole() {
		return Value{Seen: e.Changes[i].Before, whole: &wholeState{record: e}}
	}
	return Value{Seen: e.Changes[i].Before}
}

// AfterKey returns what a record left in its i-th key. The whole state behind a hash takes a replay.
func (r *Replayer) AfterKey(e *timeline.Entry, i int) (Value, error) {
	switch {
	case !e.Whole():
		return Value{Seen: e.Changes[i].After}, nil
	case e.Kind != history.Event:
		return Value{Seen: e.Changes[i].After, whole: &wholeState{record: e}}, nil
	}
	verdict, after, err := r.Check(e)
	if verdict == Wrong && !e.Changed() { // the replica ignored it
		return BeforeKey(e, i), nil
	} else if verdict != Right {
		return Value{Status: Unsure}, err
	}
	return after[0], nil
}

// Check replays an event from what the replica held, and says whether that
// gives what the replica recorded. It returns the reducer's values too.
func (r *Replayer) Check(e *timeline.Entry) (Verdict, []Value, error) {
	result, err := r.Run(e, Before(e))
	if err != nil {
		return Unknown, nil, err
	}
	return result.onItsKeys(), result.After, nil
}

// Verify is Check without the values. It replays a record that reproduces only once.
func (r *Replayer) Verify(e *timeline.Entry) (Verdict, error) {
	if err := r.tryToReproduce(e); err != nil {
		return Unknown, err
	}
	finding, err := r.findingOn(e)
	return finding.Verdict, err
}

// tryToReproduce notes in a keyed record if the reducer gives its very bytes.
func (r *Replayer) tryToReproduce(e *timeline.Entry) error {
	if e.Whole() || e.Reproduced.Load() {
		return nil
	}
	right, err := r.reproduces(e)
	if right {
		e.Reproduced.Store(true)
	}
	return err
}

// Finding is a verdict on a record's own keys. Lacked says that the reducer asked for another, so that a Wrong one may be Right with that.
type Finding struct {
	Verdict
	Lacked bool
}

// findingOn checks a record, unless it has been reproduced.
func (r *Replayer) findingOn(e *timeline.Entry) (Finding, error) {
	if e.Reproduced.Load() {
		r.standing.noteReproduced(e)
		return Finding{Verdict: Right}, nil
	}
	result, err := r.Run(e, Before(e))
	if err != nil {
		return Finding{Verdict: Unknown}, err
	}
	finding := Finding{result.onItsKeys(), result.Lacked()}
	if finding.Verdict == Right {
		e.Reproduced.Store(true)
	}
	return finding, nil
}

var spareKeys = sync.Pool{New: func() any { return new([]history.Change) }}

// reproduces reports whether the reducer gives a record's very bytes.
func (r *Replayer) reproduces(e *timeline.Entry) (bool, error) {
	spare := spareKeys.Get().(*[]history.Change)
	defer spareKeys.Put(spare)
	keys := append((*spare)[:0], e.Changes...)
	for i := range keys {
		keys[i].After = keys[i].Before
	}
	*spare = keys
	understood, err := r.call(e, keys, nil)
	return understood && slices.EqualFunc(keys, e.Changes, func(x, y history.Change) bool { return bytes.Equal(x.After, y.After) }), err
}

// Verdict is whether a replay reproduces its record.
type Verdict uint8

// The results of Check.
const (
	Right Verdict = iota
	Wrong
	Unknown
)

// Apply is Run, for a caller that carries the values on. It must not change them.
func (r *Replayer) Apply(e *timeline.Entry, before []Value) ([]Value, error) {
	result, err := r.Run(e, before)
	for i := 0; i < len(result.After) && result.Lacked(); i++ {
		result.After[i].Lacked = true
	}
	return result.After, err
}

// Run replays an event on one value for each of its keys.
func (r *Replayer) Run(e *timeline.Entry, before []Value) (Result, error) {
	result := Result{Record: e, Before: before}
	if slices.ContainsFunc(before, func(v Value) bool { return v.Status != Sure }) || e.Whole() && len(before) != 1 || borrowsAllKeys(e) {
		return result.failed(Unsure), nil
	} else if e.Whole() {
		after, err := r.ApplyWhole(before[0], e)
		result.After, result.Status = []Value{after}, after.Status
		return result, err
	}
	return r.runInAnySpelling(result)
}

// Rekey returns an event's record for replay on other keys than it lists, which must be in order.
func Rekey(e *timeline.Entry, keys []string) *timeline.Entry {
	if e.Whole() || slices.EqualFunc(keys, e.Changes, func(key string, c history.Change) bool { return key == c.Key }) {
		return e
	}
	record := *e.Record
	record.Changes = make([]history.Change, len(keys))
	for i, key := range keys {
		record.Changes[i].Key = key
	}
	return &timeline.Entry{Record: &record, Log: e.Log, Dot: e.Dot, Rounding: e.Rounding, Original: cmp.Or(e.Original, e)}
}

// keysWith returns an event's keys for a reducer's call.
func keysWith(e *timeline.Entry, before []Value) []history.Change {
	keys := make([]history.Change, len(before))
	for i, value := range before {
		keys[i] = history.Change{Key: e.Changes[i].Key, Before: value.Seen, After: value.Seen}
	}
	return keys
}

// runKeyed completes a result that has its record and inputs.
func (r *Replayer) runKeyed(result Result) (Result, error) {
	e, before, said := result.Record, result.Before, &reach{spelling: result.spelling}
	keys := keysWith(e, before)
	understood, err := r.call(e, keys, said)
	result.said = *said
	rejectedAlike := err == nil && said.threw && !changedFrom(e, before) // a replica may reject it too
	if !understood && (!rejectedAlike || IsLateRejection(e.Record)) {
		result = result.failed(Rejected)
		for i := 0; said.threw && i < len(before); i++ { // a replica that throws is left with these
			result.After[i].Seen, result.After[i].Threw = before[i].Seen, true
		}
		return result, err
	}
	after := make([]Value, len(keys))
	for i := range keys {
		after[i].Seen, after[i].Partial, after[i].Confined = keys[i].After, said.beyond && !said.threw, said.confined
		// Recorded values are canonical, so one that equals a recorded value is too.
		if bytes.Equal(keys[i].After, e.Changes[i].After) || bytes.Equal(keys[i].After, before[i].Seen) {
			continue
		}
		if after[i].Seen, err = r.canonicalAfter(e, keys, i); err != nil {
			return result, err
		}
	}
	if isGuess := said.beyond || said.deferred; said.threw { // no replica goes on from a state with an event that it has put off
		if counts, err := r.throwCounts(e, before, after, isGuess); !counts {
			result.Status, result.After = Unsure, slices.Repeat([]Value{{Status: Unsure, Threw: true, Guessed: isGuess}}, len(before))
			result.brokeOff = !isGuess
			return result, err
		}
	}
	if slices.EqualFunc(after, e.Changes, func(v Value, c history.Change) bool { return bytes.Equal(v.Seen, c.After) }) {
		r.standing.noteReproduced(e)
	} else if said.ordered && result.spelling == nil && !r.standing.isHopeless() {
		if depends, err := r.dependsOnOrder(e, keys); depends {
			r.standing.mayFit.Store(true)
			return result.failed(Unsure), err
		}
		r.standing.noteFailure(e, keys)
	}
	result.After = after
	return result, nil
}

// canonicalAfter returns the canonical form of what a reducer has left in an event's i-th key.
func (r *Replayer) canonicalAfter(e *timeline.Entry, keys []history.Change, i int) ([]byte, error) {
	if r.keepsDigits {
		return canonical(e.ID, canon.Exact, keys[i].After)
	}
	value, err := canonical(e.ID, formOf(e), keys[i].After)
	if err != nil {
		return nil, err
	}
	return asStored(e, keys, value, e.Changes[i].After), nil
}

// asStored returns a replay's canonical value as the event's run would have stored it, given the replay's keys and what that run did store.
func asStored(e *timeline.Entry, keys []history.Change, value, recorded []byte) []byte {
	// To round what a later run's record has left would make the two events seem not to commute.
	fromLaterRun := func(key history.Change) bool { return !bytes.Equal(canon.Short.Round(key.Before), key.Before) }
	switch {
	case e.Rounding == canon.All && canon.RoundAlike(value, recorded):
		return recorded
	case e.Rounding == canon.Printed, slices.ContainsFunc(keys, fromLaterRun):
		return value
	}
	return canon.Short.Round(value)
}

// changedFrom reports whether an event's record found some values, and changed them.
func changedFrom(e *timeline.Entry, before []Value) bool {
	record := cmp.Or(e.Original, e)
	return record.Changed() && slices.EqualFunc(e.Changes, before, func(key history.Change, v Value) bool {
		c := record.Change(key.Key)
		return c == nil || bytes.Equal(c.Before, v.Seen)
	})
}

// throwCounts reports whether what a replay left when it broke off is what a replica would have been left with. On the
// record's own inputs it must be the recorded outcome. On others, the reducer must reproduce the record, so that the inputs are why it threw.
// A guess, which the reducer gives as a throw that went beyond its keys, never counts on others.
func (r *Replayer) throwCounts(e *timeline.Entry, before, after []Value, guess bool) (bool, error) {
	record, asRecorded := cmp.Or(e.Original, e), true
	for i, key := range e.Changes {
		c := cmp.Or(record.Change(key.Key), &history.Change{Before: before[i].Seen, After: before[i].Seen})
		if other := !bytes.Equal(before[i].Seen, c.Before); other && guess {
			return false, nil
		} else if other {
			verdict, err := r.Verify(record)
			return verdict == Right, err
		}
		asRecorded = asRecorded && bytes.Equal(after[i].Seen, c.After)
	}
	return asRecorded, nil
}

// reach is what a reducer says of how far its answer holds.
type reach struct {
	beyond, reached, confined, unwatched, ordered, threw, deferred, ownKeys bool
	others                                                                  []string
	spelling                                                                *spelling // that it is asked in, or nil
}

func (r *Replayer) call(e *timeline.Entry, keys []history.Change, reach *reach) (understood bool, err error) {
	r.calls.Add(1)
	event := eventOf(e)
	event.Repeated, event.Exact = r.repeats, event.Exact || r.keepsDigits
	r.noteBuild(event.Build)
	if reach != nil {
		event.Beyond, event.Confined, event.Ordered, event.Threw = &reach.beyond, &reach.confined, &reach.ordered, &reach.threw
		event.Reached, event.Unwatched, event.Others, event.Deferred = &reach.reached, &reach.unwatched, &reach.others, &reach.deferred
		event.OwnKeys = &reach.ownKeys
	}
	if reach != nil && reach.spelling != nil {
		return reach.spelling.apply(r, event, keys)
	} else if signs := signsOf(e, keys); signs != nil {
		given := slices.Clone(keys)
		if understood, err := signs.apply(r, event, keys); understood {
			return true, err
		}
		r.calls.Add(1) // a writer may print as floats what its reducer takes as whole numbers
		copy(keys, given)
	}
	return r.apply(event, keys)
}

func (r *Replayer) apply(event reducer.Event, keys []history.Change) (understood bool, err error) {
	if r.await != nil {
		return guard(event.ID, func() error { return r.applyInBatch(event, keys) })
	}
	return guard(event.ID, func() error { return r.reducer.Apply(event, keys) })
}

func eventOf(e *timeline.Entry) reducer.Event {
	build, isExact := history.ParseNumberMarks(e.MarkedBuild())
	build, digits := history.CutPadding(build)
	event := reducer.Event{ID: e.ID, IDDigits: digits, Payload: e.Payload, Build: build, Exact: isExact}
	if e.Whole() {
		event.Payload = e.WithSigns().Payload
	}
	return event
}

// guard runs the reducer's code for an event.
func guard(id history.ID, run func() error) (understood bool, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			understood, err = false, private.Hide(fmt.Sprintf("the reducer panicked on event %q", id), fmt.Errorf("%v", cause))
		}
	}()
	if err = run(); err != nil && !errors.Is(err, reducer.ErrRejected) {
		return false, private.Hide(fmt.Sprintf("the reducer failed on event %q", id), err)
	}
	return err == nil, nil
}

func canonical(id history.ID, form canon.Form, value []byte) ([]byte, error) {
	if len(value) == 0 {
		return nil, nil
	}
	value, err := form.Value(value)
	if err != nil {
		return nil, private.Hide(fmt.Sprintf("the reducer's answer for event %q is not JSON", id), err)
	}
	if string(value) == "null" {
		return nil, nil
	}
	return value, nil
}

func failed(keys int, status Status) []Value {
	values := make([]Value, keys)
	for i := range values {
		values[i].Status = status
	}
	return values
}
