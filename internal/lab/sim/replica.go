package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// step is one thing that the network has a replica do.
type step struct {
	replica  int
	action   action
	pos      history.Pos // zero if it leaves no record
	time     time.Duration
	cut      Clock // the replica's, afterwards
	event    event
	firing   firing
	snapshot *snapshot
}

type action uint8

const (
	apply action = iota
	reapply
	drift
	check
	save
	restore
)

// replica holds a state, and turns steps into records.
type replica struct {
	index  int
	config *Config
	zipf   *zipf
	truth  *Truth
	start  int64
	state  state
	hash   history.StateHash // of state; kept only with Config.KeyHash
	cut    *history.Cut      // kept only if a restore may need it
	warmed byte              // keeps the compiler from dropping warm's loads
	*scratch
	_ [64]byte // keeps two replicas out of one cache line
}

// scratch is what a replica needs only during a step. All the replicas on one
// goroutine share one, which then stays in the cache.
type scratch struct {
	writer  writer
	record  history.Record
	touched []*cell // in the order of record.Changes
	values  []byte
}

// do carries out a step, and emits its record if it has one.
func (r *replica) do(s *step, scratch *scratch, emit Emit) error {
	r.scratch = scratch
	switch s.action {
	case save:
		r.save(s.snapshot)
		return nil
	case restore:
		r.restore(s)
		return emit(r.index, &r.record)
	case check:
		extra := r.describe(s, history.Check)
		if s.snapshot != nil {
			extra.Cut = r.cut.Bytes()
		}
		return emit(r.index, &r.record)
	case apply, reapply, drift:
	}
	r.read(s)
	if s.firing.fault != nil || slices.ContainsFunc(r.touched, func(c *cell) bool { return c.damage != nil }) {
		r.applyAmiss(s)
	} else if s.action == apply {
		r.reduce(r.writer.payload, r.record.Changes)
	}
	if r.config.KeyHash != nil {
		r.rehash()
	}
	var err error
	if s.pos > 0 {
		err = emit(r.index, &r.record)
	}
	r.commit(s)
	return err
}

// rehash follows the record's outcome, also that of a drift, which is never emitted.
func (r *replica) rehash() {
	for _, c := range r.record.Changes {
		r.hash = r.hash.Sub(r.config.KeyHash(c.Key, c.Before)).Add(r.config.KeyHash(c.Key, c.After))
	}
	if r.config.OwnHash {
		r.record.Extra = &history.Extra{OwnHash: fmt.Sprintf("%016x", mix(r.hash.Hi, r.hash.Lo))}
	}
}

func (r *replica) begin(s *step, kind history.Kind) *history.Record {
	r.record = history.Record{
		Pos: s.pos, Kind: kind, Time: r.start + int64(s.time.Truncate(time.Millisecond)),
		Parents: r.record.Parents[:0], Changes: r.record.Changes[:0],
	}
	return &r.record
}

// read fills the record with the event and the values that it finds.
func (r *replica) read(s *step) {
	record := r.begin(s, history.Event)
	r.writer.write(r.config, r.zipf, &s.event, 0)
	record.ID, record.Payload, record.Parents = r.truth.id(s.event.dot), r.writer.payload, r.truth.appendParents(record.Parents, &s.event)
	slices.SortFunc(r.writer.keys, bytes.Compare)
	r.touched, r.values = r.touched[:0], reuse(r.values)
	r.state.reserve(len(r.writer.keys))
	for _, key := range slices.CompactFunc(r.writer.keys, bytes.Equal) {
		c := r.state.cell(key)
		r.touched = append(r.touched, c)
		record.Changes = append(record.Changes, history.Change{Key: c.key(), Before: c.value(), After: c.value()})
	}
}

func (t *Truth) id(d dot) history.ID {
	return history.ID{Origin: t.origin(d.origin), Seq: uint64(d.seq)}
}

func (t *Truth) appendParents(parents []history.ID, e *event) []history.ID {
	for _, parent := range e.parents {
		if parent.seq > 0 {
			parents = append(parents, t.id(parent))
		}
	}
	slices.SortFunc(parents, history.ID.Compare)
	return parents
}

func (r *replica) reduce(payload []byte, keys []history.Change) {
	var err error
	if r.values, err = kv.AppendApply(r.values, reducer.Event{ID: r.record.ID, Payload: payload}, keys); err != nil {
		panic(fmt.Sprintf("sim: kv rejects %s: %v", payload, err))
	}
}

// commit makes the record's outcome the state.
func (r *replica) commit(s *step) {
	for i, c := range r.touched {
		c.set(r.record.Changes[i].After)
		c.touched = cmp.Or(s.pos, c.touched)
	}
	if r.cut != nil && s.pos > 0 {
		origins := r.cut.Origins()
		r.cut.Add(origins.Dot(r.record.ID))
		for _, parent := range r.record.Parents {
			r.cut.Mention(origins.Dot(parent))
		}
	}
}

func byKey(a, b history.Change) int { return strings.Compare(a.Key, b.Key) }
