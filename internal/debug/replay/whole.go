package replay

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// HashKey is where a reducer that can't be split by key answers with the
// product's hash of the state that it puts under history.WholeKey.
const HashKey = "hash"

const outcomeCacheBytes = 256 << 20

// wholeState is the state behind a hash, in one of three forms. Equal hashes may
// hide unequal states, so it says how to get the very one. It never changes.
type wholeState struct {
	// The state that an event found, or that a check or a restore states,
	record *timeline.Entry
	// or the one that an event makes of another, where the reducer holds states,
	from  *wholeState
	event reducer.Event
	// or else this one.
	text []byte

	hashes
	exact  bool // it is evidence, so no other state may stand in for it
	stated bool // it is a snapshot, whose hash is a record's word and not the reducer's
	threw  bool // it is what a throw has left, and isn't held
}

// IsLeftByThrow reports whether the replay that has just made a whole state broke off.
func (v Value) IsLeftByThrow() bool {
	return v.whole != nil && (v.whole.threw || v.whole.event.Threw != nil && *v.whole.event.Threw)
}

// hashes tell states apart. Only a reducer.OwnHasher gives the second.
type hashes struct{ hash, own []byte }

func (s *wholeState) value() Value { return Value{Seen: s.hash, whole: s} }

// WholeValue pairs a whole state with its hash. Replays from it start from that very state, and are Unsure if there is none.
func WholeValue(hash, state []byte) Value {
	if len(state) == 0 {
		return Value{Seen: hash}
	}
	return (&wholeState{hashes: hashes{hash: hash}, text: state, exact: true}).value()
}

// Knows reports whether a value has a whole state behind it that can be worked out.
func (r *Replayer) Knows(v Value) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, err := r.resolve(v)
	return s != nil, err
}

// State returns the whole state behind a value, where it has one and that can be worked out.
func (r *Replayer) State(v Value) (state []byte, known bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, err := r.resolve(v)
	if s == nil {
		return nil, false, err
	}
	return r.text(s)
}

// ApplyWhole replays events in order on a whole state.
func (r *Replayer) ApplyWhole(v Value, events ...*timeline.Entry) (_ Value, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := 0; i < len(events) && err == nil; i++ {
		if v.Status != Sure || !events[i].Whole() {
			return Value{Status: Unsure}, nil
		}
		v, err = r.applyWhole(events[i], v, events[i+1:])
	}
	return v, err
}

func (r *Replayer) applyWhole(e *timeline.Entry, before Value, next []*timeline.Entry) (Value, error) {
	own := before.whole != nil && before.whole.record != nil && placeOf(before.whole.record) == placeOf(e)
	if o, known := r.outcomes.at[placeOf(e)]; own && known {
		return o.gave, nil
	}
	s, err := r.resolve(before)
	switch {
	case own && err == nil:
		o, err := r.follow(e, s)
		return o.gave, err
	case s == nil:
		return Value{Status: Unsure}, err
	}
	return r.step(e, s, func(most int) []*timeline.Entry { return next[:min(most, len(next))] })
}

// step applies an event to a state that has been resolved. Next gives the events that are likely to follow.
func (r *Replayer) step(e *timeline.Entry, s *wholeState, next func(most int) []*timeline.Entry) (Value, error) {
	if after, held, err := r.stepHeld(e, s, next); held || err != nil {
		return after, err
	}
	text, known, err := r.text(s)
	if !known {
		return Value{Status: Unsure}, err
	}
	keys := []history.Change{{Key: history.WholeKey, Before: text, After: text}, {Key: HashKey}}
	var reach reach
	if understood, err := r.call(e, keys, &reach); !understood {
		return r.rejection(e, s, reach.threw, err)
	}
	r.shelf.ordered = r.shelf.ordered || reach.ordered
	hash, err := canonical(e.ID, canon.Usual, keys[1].After)
	return (&wholeState{hashes: hashes{hash: hash}, text: keys[0].After, exact: s.exact, threw: reach.threw}).value(), err
}

// rejection returns what comes of an event that the reducer didn't take. If it threw, a replica would have kept its state.
// That counts if it is what the record shows or, from another state, if the reducer reproduces the record.
func (r *Replayer) rejection(e *timeline.Entry, s *wholeState, threw bool, err error) (Value, error) {
	if !threw || err != nil {
		return Value{Status: Rejected}, err
	}
	gave := s.value()
	if !bytes.Equal(s.hash, e.Changes[0].Before) {
		gave, err = r.applyWhole(e, BeforeKey(e, 0), nil)
	}
	if gave.Status != Sure || !bytes.Equal(gave.Seen, e.Changes[0].After) {
		return Value{Status: Rejected}, err
	}
	return s.value(), err
}

// Borrowing returns a replayer for which an event found a state that was worked out elsewhere. The caller must close it.
// It shares no memory with this one, since equal hashes may hide unequal states.
func (r *Replayer) Borrowing(e *timeline.Entry, state []byte) *Replayer {
	return &Replayer{memory: &memory{reducer: r.reducer, lent: map[place][]byte{placeOf(e): state}}}
}

// resolve returns a value's state in a form other than a record, or nil if that is unknown.
// It replays the record's lineage forward, from the nearest snapshot or remembered state.
func (r *Replayer) resolve(v Value) (*wholeState, error) {
	if v.whole == nil || v.whole.record == nil {
		return v.whole, nil
	}
	target := v.whole.record
	var s *wholeState
	var path []*timeline.Entry // backwards
	// visit reports whether to look further back.
	visit := func(e *timeline.Entry) bool {
		if o, known := r.outcomes.at[placeOf(e)]; known && e != target {
			s = o.left
			return false
		}
		if e != target && e.Whole() && len(e.Changes) > 0 {
			path = append(path, e)
		}
		if e.Whole() && e.Extra.Snapshot != nil {
			s = &wholeState{text: e.WithSigns().Extra.Snapshot}
		} else if text, lent := r.lent[placeOf(e)]; lent {
			s = &wholeState{text: text}
		}
		return s == nil
	}
	if err := r.walkBack(target, visit); err != nil {
		return nil, err
	}
	for _, e := range slices.Backward(path) {
		o, err := r.follow(e, r.foundBy(e, s))
		if s = o.left; err != nil {
			return nil, err
		}
	}
	return r.foundBy(target, s), nil
}

// foundBy returns a state if a record has its hash, and else nil. A snapshot takes the first hash that follows it.
func (r *Replayer) foundBy(e *timeline.Entry, s *wholeState) *wholeState {
	hash := e.Changes[0].After
	if e.Kind == history.Event {
		hash = e.Changes[0].Before
	}
	if s != nil && s.hash == nil && s.from == nil {
		s = &wholeState{hashes: hashes{hash: bytes.Clone(hash)}, text: s.text, stated: true}
		r.shelf.remember(s, s.text)
	}
	if s == nil || !bytes.Equal(s.hash, hash) {
		return nil
	}
	return s
}

// follow replays a record from the state that it found, which is nil if unknown.
// It passes over an event that the replica ignored, such as a repeat. Past any
// other that doesn't reproduce, the state is unknown until the next snapshot.
func (r *Replayer) follow(e *timeline.Entry, s *wholeState) (o outcome, err error) {
	if o = (outcome{gave: Value{Status: Unsure}, left: s}); s != nil && e.Kind == history.Event {
		if o.gave, err = r.step(e, s, func(most int) []*timeline.Entry { return following(e, most) }); err != nil {
			return outcome{}, err
		}
		if r.skipsIdleRepeats && !e.Changed() && o.gave.Status == Sure && bytes.Equal(o.gave.Seen, s.hash) {
			if earlier, err := e.Log.ProgressAt(e.Pos - 1); err != nil {
				return outcome{}, err
			} else if earlier.Cut.Has(e.Dot) {
				o.gave = s.value()
				r.skippedARepeat.Store(true)
			}
		}
		if o.gave.Status == Sure && bytes.Equal(o.gave.Seen, e.Changes[0].After) {
			o.left = o.gave.whole
		} else if e.Changed() {
			o.left = nil
		}
		if o.gave.Status == Sure && o.left != o.gave.whole && r.wholeDependsOnFloats(e, s, o.gave) {
			o.gave = Value{Status: Unsure}
		}
		if r.shelf.ordered && o.gave.Status == Sure && o.left != o.gave.whole {
			if depends, err := r.wholeDependsOnOrder(e, s); err != nil {
				return outcome{}, err
			} else if depends {
				o.gave = Value{Status: Unsure}
			}
		}
	}
	r.outcomes.put(placeOf(e), o)
	return o, nil
}

// following returns some of the records after one, or none if they can't be read. It goes past no event that changed
// nothing, since the replica may have rejected or ignored that, and then never had the state which the reducer makes of it.
func following(e *timeline.Entry, most int) []*timeline.Entry {
	isIdle := func(e *timeline.Entry) bool { return e.Kind == history.Event && !e.Changed() }
	if isIdle(e) {
		return nil
	}
	entries, _ := e.Log.Range(e.Pos+1, min(e.Pos+history.Pos(most), e.Log.End))
	if i := slices.IndexFunc(entries, isIdle); i >= 0 {
		return entries[:i]
	}
	return entries
}

// Basis lists the records from which the whole state at one is worked out: its lineage's, back to a snapshot.
func Basis(e *timeline.Entry) (ranges []source.Range, err error) {
	err = New(nil).walkBack(e, func(e *timeline.Entry) bool {
		if last := len(ranges) - 1; last >= 0 && ranges[last].Replica == e.Log.Replica && ranges[last].From == e.Pos+1 {
			ranges[last].From = e.Pos
		} else {
			ranges = append(ranges, source.Range{Replica: e.Log.Replica, From: e.Pos, To: e.Pos})
		}
		return !e.Whole() || e.Extra.Snapshot == nil
	})
	return ranges, err
}

// walkBack visits a record and then those of its lineage, until visit returns false or one is missing.
func (r *Replayer) walkBack(e *timeline.Entry, visit func(*timeline.Entry) bool) (err error) {
	var restores []place // which may name each other
	for more := visit(e); more && !slices.Contains(restores, placeOf(e)); {
		log, last := e.Log, e.Pos-1
		if e.Kind == history.Restore {
			restores = append(restores, placeOf(e))
			if log, last, err = r.sourceOf(e); log == nil || last > log.End {
				return err
			}
		}
		first := log.Expired + 1
		if lacking := log.Lacks(first, last); len(lacking) > 0 {
			if first = lacking[len(lacking)-1].To + 1; first == 1 {
				return nil
			}
		}
		_, known := r.outcomes.at[place{log, last}]
		if known {
			first = max(first, last) // as most often, so it is read alone
		}
		more = false
		for e, err = range log.Backward(first, last) {
			if err != nil || !visit(e) {
				return err
			} else if more = known || e.Kind == history.Restore; more {
				break
			}
		}
	}
	return nil
}

// sourceOf returns where a restore's snapshot was taken, or no log.
func (r *Replayer) sourceOf(restore *timeline.Entry) (_ *timeline.Log, _ history.Pos, err error) {
	room, from := restore.Log.Room, restore.Extra.From
	if from.Pos == 0 {
		if r.forest == nil || r.forest.Room != room {
			if r.forest, err = lineage.Grow(room, nil, 0); err != nil {
				return nil, 0, err
			}
		}
		if life := r.forest.At(history.Place{Replica: restore.Log.Replica, Pos: restore.Pos}); life != nil && life.Base == restore.Pos {
			from = life.From
		} else {
			return restore.Log, restore.Pos - 1, nil // it only restarts
		}
	}
	log, _ := room.Log(from.Replica) // one that was never captured is no error
	return log, from.Pos, nil
}

// outcome is what replaying a record came to.
type outcome struct {
	gave Value       // from the state that the record found
	left *wholeState // the replica's state after it, or nil if that is unknown
}

func (o outcome) weight() int {
	if s := o.gave.whole; s != nil {
		return 512 + len(s.text) + len(s.event.Payload)
	}
	return 256
}

// outcomeCache remembers recently replayed records.
type outcomeCache struct {
	at     map[place]outcome
	oldest []place
	bytes  int
}

type place struct {
	log *timeline.Log
	pos history.Pos
}

func placeOf(e *timeline.Entry) place { return place{e.Log, e.Pos} }

func (c *outcomeCache) put(at place, o outcome) {
	if c.at == nil {
		c.at = map[place]outcome{}
	}
	c.at[at], c.oldest, c.bytes = o, append(c.oldest, at), c.bytes+o.weight()
	for c.bytes > outcomeCacheBytes && len(c.oldest) > 8 {
		c.bytes -= c.at[c.oldest[0]].weight()
		delete(c.at, c.oldest[0])
		c.oldest = c.oldest[1:]
	}
}
