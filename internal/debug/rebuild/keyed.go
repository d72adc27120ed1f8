package rebuild

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// keyed is a state of which every key is known. An absent one has no entry.
type keyed struct {
	replayer *replay.Replayer
	values   replay.Known // copies, so that they hold on to no page of the log
	// foreseen has replays from records' own values, which were made in a batch.
	foreseen map[*timeline.Entry]replay.Result
	// mended has the keys that have been otherwise than recorded, and those written from them. Where such a value
	// equals a record's again, what the canonical form leaves out may still be the damaged replica's.
	mended map[string]bool
}

// startKeyed finds the state at a path's start: from the records before it, or else from those after.
func startKeyed(p *path, r *replay.Replayer) (*keyed, error) {
	k := &keyed{replayer: r, values: replay.Known{}, foreseen: map[*timeline.Entry]replay.Result{}, mended: map[string]bool{}}
	held, err := inspect.StateAt(p.forest, p.start, r)
	unknown := err
	if inspect.IsRefusal(unknown) {
		held, err = k.inferStart(p, held)
	}
	for _, v := range held {
		k.set(v.Key, v.Value)
	}
	if err != nil || unknown == nil {
		return k, err
	}
	addsUp, err := k.addsUp(p)
	if err == nil && !addsUp {
		err = fmt.Errorf("%w: the values that later records find don't add up to the hash of the state after position %d of replica %q, so some may have changed outside the reducer; name another replica, or give a --since after a check that lists a sound state (%s)",
			ErrUnknown, p.start.Pos, p.start.Replica, unknown.Error())
	}
	return k, err
}

// addsUp holds an inferred start against its hash, since a later record may give a key that had drifted by then.
// A log that began in a running room has no hash of all its keys before its first check.
func (k *keyed) addsUp(p *path) (bool, error) {
	if !p.root.Attached && !p.opensWithList {
		stood, err := p.progressAt(p.start)
		return err == nil && !stood.Blind && sumOf(k.hashes()) == stood.State, err
	}
	since := newDrifts(k.hashes(), false)
	for e, err := range p.records() {
		if err != nil {
			return false, err
		} else if drifted := since.take(e); e.Kind != history.Event {
			return !drifted || e.Extra.Listed, nil
		}
	}
	return true, nil
}

func (k *keyed) hashes() map[string]history.StateHash {
	hashes := make(map[string]history.StateHash, len(k.values))
	for key, value := range k.values {
		hashes[key] = history.KeyHash(key, value)
	}
	return hashes
}

// inferStart adds to the keys that are known. Each other held what the first record to give it found, or else what it holds at the end.
func (k *keyed) inferStart(p *path, known []inspect.Value) ([]inspect.Value, error) {
	met := map[string]bool{}
	for _, v := range known {
		met[v.Key] = true
	}
	meet := func(key string, value []byte) {
		if !met[key] {
			key = strings.Clone(key)
			met[key], known = true, append(known, inspect.Value{Key: key, Value: bytes.Clone(value)})
		}
	}
	for e, err := range p.records() {
		if err != nil {
			return nil, err
		}
		for _, c := range e.Changes {
			if e.Kind == history.Event {
				meet(c.Key, c.Before)
			} else {
				meet(c.Key, c.After)
			}
		}
		if e.Kind != history.Event && e.Extra.Listed {
			return known, nil
		}
	}
	last, err := inspect.StateAt(p.forest, p.end, k.replayer)
	for _, v := range last {
		meet(v.Key, v.Value)
	}
	return known, err
}

func (k *keyed) set(key string, value []byte) {
	if len(value) == 0 {
		delete(k.values, key)
	} else {
		k.values[strings.Clone(key)] = bytes.Clone(value)
	}
}

// foresee replays, all at once, the events that are likely to find what their records did: their keys are undamaged so far.
func (k *keyed) foresee(events []*timeline.Entry) (failure error) {
	var likely []*timeline.Entry
	damaged := map[string]bool{}
	for _, e := range events {
		sound := true
		for _, c := range e.Changes {
			if _, met := damaged[c.Key]; !met {
				damaged[c.Key] = !bytes.Equal(k.values[c.Key], c.Before)
			}
			sound = sound && !damaged[c.Key]
		}
		if sound {
			likely = append(likely, e)
		}
	}
	clear(k.foreseen)
	k.replayer.Together(len(likely), func(r *replay.Replayer, _, task int) {
		if failure == nil {
			result, err := r.Run(likely[task], replay.Before(likely[task]))
			k.foreseen[likely[task]], failure = result, cmp.Or(failure, err)
		}
	})
	return failure
}

func (k *keyed) try(e *timeline.Entry) (map[string]string, error) {
	result, err := k.outcomeOf(e)
	changes := map[string]string{}
	for i := 0; err == nil && i < len(result.After); i++ {
		if key, after := result.Record.Changes[i].Key, result.After[i].Seen; !bytes.Equal(k.values[key], after) {
			changes[key] = string(after)
		}
	}
	return changes, err
}

func (k *keyed) apply(e *timeline.Entry) (replay.Result, error) {
	result, err := k.outcomeOf(e)
	if err != nil {
		return result, err
	}
	spreads := k.usesMended(result)
	for i, c := range result.Record.Changes {
		held, after, recorded := k.values[c.Key], result.After[i].Seen, e.Change(c.Key)
		changes := !bytes.Equal(held, after)
		departs := recorded == nil && changes || recorded != nil && (!bytes.Equal(recorded.Before, held) || !bytes.Equal(recorded.After, after))
		if (departs || spreads && changes) && !k.mended[c.Key] {
			k.mended[strings.Clone(c.Key)] = true
		}
		if changes {
			k.set(c.Key, after)
		}
	}
	return result, nil
}

func (k *keyed) usesMended(result replay.Result) bool {
	return len(k.mended) > 0 && slices.ContainsFunc(result.Record.Changes, func(c history.Change) bool { return k.mended[c.Key] })
}

// outcomeOf replays an event with all the keys that it needs in this state. It fails unless that is sure.
func (k *keyed) outcomeOf(e *timeline.Entry) (result replay.Result, err error) {
	if e.Whole() {
		return result, fmt.Errorf("%w: the log goes from keys to a whole state", ErrUnknown)
	}
	foundAsRecorded := !slices.ContainsFunc(e.Changes, func(c history.Change) bool { return !bytes.Equal(k.values[c.Key], c.Before) })
	result, isForeseen := k.foreseen[e]
	switch {
	case isForeseen && foundAsRecorded:
		result, err = k.replayer.Fetch(result, k.values)
	case e.Change(reducer.AllKeys) != nil:
		result, err = k.replayer.RunWith(e, k.before(e), replay.WantsAll, k.values)
	default:
		result, err = k.replayer.RunWith(e, k.before(e), replay.Wants{}, k.values)
	}
	// A record lists all the keys that its own run of the event needed. Any other run may need more, unless the reducer says not.
	isOwnRun := foundAsRecorded && result.Verdict() == replay.Right
	if err == nil && result.Status == replay.Sure && !isOwnRun && !result.HadEnough() {
		result, err = k.confirmOnAllKeys(result)
	}
	if err == nil && foundAsRecorded && result.Verdict() == replay.Wrong {
		var barely bool
		if barely, err = k.replayer.MissesOnlyNumbers(e, result); barely {
			err = cmp.Or(err, replay.ErrLastDigits)
		}
	} else if err == nil && foundAsRecorded && result.Status == replay.Sure && replay.MayDifferInPrint(result.Record, result.After) {
		err = replay.ErrLastDigits
	}
	if errors.Is(err, replay.ErrLacksKey) || errors.Is(err, replay.ErrLastDigits) {
		err = fmt.Errorf("%w: %w", ErrUnknown, err)
	} else if err == nil && result.Deferred() {
		err = fmt.Errorf("%w: the reducer defers it, and no record says when it would have come again", ErrUnknown)
	} else if err == nil && result.Status == replay.Sure && result.IsGuess() && k.usesMended(result) {
		err = fmt.Errorf("%w: the reducer only guesses, as by the order of members, and an earlier event on those keys has come out otherwise than recorded", ErrUnknown)
	}
	return result, cmp.Or(err, requireSure(result.Status))
}

func (k *keyed) before(e *timeline.Entry) []replay.Value {
	before := make([]replay.Value, len(e.Changes))
	for i, c := range e.Changes {
		before[i].Seen = k.values[c.Key]
	}
	return before
}

// confirmOnAllKeys is for a reducer that doesn't say which keys it reads. It may not change one that it has never asked for, since some write whatever they are given.
func (k *keyed) confirmOnAllKeys(onFew replay.Result) (replay.Result, error) {
	result, err := k.replayer.OnAllKeys(onFew, k.values)
	for i := 0; err == nil && result.Status == replay.Sure && i < len(result.After); i++ {
		key := result.Record.Changes[i].Key
		if held, isPresent := k.values[key]; isPresent && onFew.Record.Change(key) == nil && !bytes.Equal(result.After[i].Seen, held) {
			err = fmt.Errorf(`%w: the reducer changes the key %q only if it is given that; have it answer "confined" where it needs no other keys`, ErrUnknown, key)
		}
	}
	return result, err
}

func requireSure(status replay.Status) error {
	switch status {
	case replay.Rejected:
		return fmt.Errorf("%w: the reducer rejects it", ErrUnknown)
	case replay.Unsure:
		return fmt.Errorf("%w: the reducer throws or only guesses, or its outcome goes by the order of fields", ErrUnknown)
	}
	return nil
}

func (k *keyed) fill(restore *history.Record) error {
	restore.Extra.Listed = true
	for _, key := range slices.Sorted(maps.Keys(k.values)) {
		restore.Changes = append(restore.Changes, history.Change{Key: key, After: k.values[key]})
	}
	return nil
}
