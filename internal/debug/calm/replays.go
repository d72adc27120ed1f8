package calm

import (
	"cmp"
	"slices"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// ErrReplay is like Outcome.Differs: the room can go on.
const ErrReplay Alarm = "the reducer doesn't reproduce a record"

// Replays gathers the records that the reducer must reproduce before their blocks count as calm. It serves many
// rooms, since a reducer in another process takes hundreds of calls for the cost of a few. The zero value is empty.
type Replays struct {
	records []record
	space   space

	// These are for a batch.
	calls []reducer.Call
	each  []*reducer.Call
	keys  []history.Change
}

// Reset empties it, and keeps its memory. The reducer must have returned from all its calls.
func (r *Replays) Reset() {
	clear(r.records)
	clear(r.calls)
	clear(r.keys)
	r.records, r.space = r.records[:0], space{bytes: r.space.bytes[:0], changes: r.space.changes[:0]}
}

// Owed is some of the records in a Replays.
type Owed struct{ from, to int }

// Len counts them.
func (o Owed) Len() int { return o.to - o.from }

// Len counts its records.
func (r *Replays) Len() int { return len(r.records) }

// Bytes is about the memory that they take.
func (r *Replays) Bytes() int { return r.space.used }

// record is what a replay needs of one.
type record struct {
	id      history.ID
	build   string
	payload []byte
	changes []history.Change
	rules   expected.Set // by which the reducer may differ
	isRight bool
}

// RunTogether replays all the records at once, if the reducer takes batches. Check must follow.
func (r *Replays) RunTogether(with reducer.Reducer) {
	batcher, takesBatches := with.(reducer.Batcher)
	if !takesBatches {
		return
	}
	keyCount := 0
	for i := range r.records {
		keyCount += len(r.records[i].changes)
	}
	r.calls, r.each, r.keys = cleared(r.calls, r.Len()), cleared(r.each, r.Len()), cleared(r.keys, keyCount)
	calls, each, keys := r.calls, r.each, r.keys[:0]
	for i := range r.records {
		x, first := &r.records[i], len(keys)
		for _, c := range x.changes {
			keys = append(keys, history.Change{Key: c.Key, Before: c.Before, After: c.Before})
		}
		build, isExact := history.ParseNumberMarks(cmp.Or(x.build, history.DefaultBuild))
		build, digits := history.CutPadding(build)
		calls[i] = reducer.Call{Event: reducer.Event{ID: x.id, IDDigits: digits, Payload: x.payload, Build: build, Exact: isExact}, Keys: slices.Clip(keys[first:])}
		each[i] = &calls[i]
	}
	batcher.ApplyAll(each)
	r.respell()
	for i := range calls {
		isSigned := (&history.Record{Extra: &history.Extra{Build: r.records[i].build}}).HasNegativeZeros() // only a replay of its own gets the signs
		r.records[i].isRight = calls[i].Err == nil && !isSigned && r.records[i].isExplained(func(key int) []byte { return calls[i].Keys[key].After })
	}
}

// respell makes canonical the outcomes of a batch that aren't as recorded, which is mostly all that is wrong with them.
func (r *Replays) respell() {
	for i := range r.calls {
		for j, recorded := range r.records[i].changes {
			if key := &r.calls[i].Keys[j]; len(key.After) > 0 && string(key.After) != string(recorded.After) && !r.calls[i].Event.Exact {
				key.After, _ = canon.Value(key.After)
				if key.After == nil { // and so must not pass for an absent key
					r.calls[i].Err = ErrReplay
				}
			}
		}
	}
}

// Check returns an Alarm unless the reducer reproduces some of the records. One that a batch didn't is judged
// by a replay of its own, since the fault may have been another room's, or only a matter of spelling.
func (r *Replays) Check(with reducer.Reducer, owed Owed) error {
	var replayer *replay.Replayer
	for _, x := range r.records[owed.from:owed.to] {
		if x.isRight {
			continue
		} else if replayer == nil {
			replayer = replay.New(with)
		}
		whole := history.Record{ID: x.id, Payload: x.payload, Changes: x.changes}
		if x.build != "" {
			whole.Extra = &history.Extra{Build: x.build}
		}
		if !x.isReproduced(replayer, &timeline.Entry{Record: &whole, Rounding: canon.Printed}) {
			return ErrReplay // a visit meets any error again, and reports it
		}
	}
	return nil
}

func (x *record) isReproduced(by *replay.Replayer, e *timeline.Entry) bool {
	if len(x.rules) == 0 {
		verdict, err := by.Verify(e)
		return err == nil && verdict == replay.Right
	}
	after, err := by.Apply(e, replay.Before(e))
	isSure := err == nil && !slices.ContainsFunc(after, func(v replay.Value) bool { return v.Status != replay.Sure })
	return isSure && x.isExplained(func(i int) []byte { return after[i].Seen })
}

// space holds copies of small things, in a few large allocations.
type space struct {
	bytes   []byte
	changes []history.Change
	used    int
}

// grown returns the size of the next allocation, given the last one's and what is needed.
func grown(last, needed, most int) int { return max(needed, min(2*last, most)) }

// copy returns nil for nothing, which stands for an absent key.
func (s *space) copy(b []byte) []byte {
	if len(b) == 0 {
		return nil
	} else if len(b) > cap(s.bytes)-len(s.bytes) {
		s.bytes = make([]byte, 0, grown(cap(s.bytes), 4*len(b), 1<<20))
	}
	s.bytes, s.used = append(s.bytes, b...), s.used+len(b)
	return slices.Clip(s.bytes[len(s.bytes)-len(b):])
}

func (s *space) copyString(text string) string {
	b := s.copy(unsafe.Slice(unsafe.StringData(text), len(text)))
	return unsafe.String(unsafe.SliceData(b), len(b))
}

func (s *space) newChanges(count int) []history.Change {
	if count > cap(s.changes)-len(s.changes) {
		s.changes = make([]history.Change, 0, grown(cap(s.changes), count, 4096))
	}
	s.changes, s.used = s.changes[:len(s.changes)+count], s.used+count*int(unsafe.Sizeof(history.Change{}))
	return slices.Clip(s.changes[len(s.changes)-count:])
}
