package casefile

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// trial reads a culprit's records and replays them under a mended reducer. It keeps the first error.
type trial struct {
	room     *timeline.Room
	culprit  *report.Culprit
	claim    *proof.Claim
	replayer *replay.Replayer
	watch    *watched
	err      error
}

// newTrial returns one whose replayer the caller must close.
func (c *Case) newTrial(ctx context.Context, r reducer.Reducer, culprit *report.Culprit) (t *trial, err error) {
	t = &trial{culprit: culprit}
	if t.room, err = timeline.Open(ctx, c.src, c.Report.Room); err != nil {
		return nil, err
	}
	if t.claim, _, err = proof.Read(t.culprit.Proof, t.culprit.Kind, t.culprit.Cause); err != nil {
		return nil, err
	}
	var earlier []*timeline.Entry
	for _, e := range t.at(t.claim.At[1].Replica, t.claim.At[1].Pos) {
		earlier = t.trail(e)
	}
	t.watch = watch(r, [2]history.ID{t.claim.ID, t.claim.With}, earlier)
	if !slices.Contains(t.culprit.Keys, history.WholeKey) { // a whole state has no key beyond it
		r = t.watch
	}
	t.replayer = replay.New(r)
	return t, nil
}

// at reads a record, unless the replica had the event from a snapshot, or from before retention.
func (t *trial) at(replica string, pos history.Pos) []*timeline.Entry {
	if t.err != nil || pos == 0 {
		return nil
	}
	e, err := proof.ReadIfKept(t.room, history.Place{Replica: replica, Pos: pos})
	if t.err = err; e == nil || e.Kind != history.Event {
		return nil
	}
	return []*timeline.Entry{e}
}

func (t *trial) both(at [2]history.Place) []*timeline.Entry {
	return append(t.at(at[0].Replica, at[0].Pos), t.at(at[1].Replica, at[1].Pos)...)
}

// records reads an event on both sides of a split, which may be two lineages of one replica.
func (t *trial) records(pair [2]string, id *history.ID, at map[string]history.Pos) (records []*timeline.Entry) {
	if pair[0] != pair[1] || id == nil || t.err != nil {
		return append(t.at(pair[0], at[pair[0]]), t.at(pair[1], at[pair[1]])...)
	}
	var positions []history.Pos
	log, err := t.room.Log(pair[0])
	if t.err = err; err == nil {
		positions, t.err = inspect.Applications(log, *id, at[pair[0]])
	}
	for _, pos := range positions {
		records = append(records, t.at(pair[0], pos)...)
	}
	return records
}

// trail returns the records that the case holds before one, in its lineage.
func (t *trial) trail(e *timeline.Entry) (trail []*timeline.Entry) {
	if t.err != nil {
		return nil
	}
	trail, t.err = replay.Trail(e)
	return trail[:len(trail)-1]
}

// found returns what a record found. Of a whole state it has only the hash. If the
// reducer doesn't lead there, it is what the reducer makes of the last snapshot.
func (t *trial) found(e *timeline.Entry) proof.State {
	s := proof.Found(e)
	if !e.Whole() || t.err != nil {
		return s
	}
	known, err := t.replayer.Knows(s[history.WholeKey])
	if t.err = err; known {
		return s
	}
	trail := t.trail(e)
	for i, at := range slices.Backward(trail) {
		if at.Whole() && at.Extra.Snapshot != nil {
			return t.follow(proof.Found(at), trail[i:])
		}
	}
	return s
}

// follow takes a state's keys through some records. An event finds its other keys as recorded, and a repeat that the replica ignored is passed over.
func (t *trial) follow(s proof.State, records []*timeline.Entry, applied ...history.ID) proof.State {
	s, seen := maps.Clone(s), map[history.ID]bool{}
	for _, id := range applied {
		seen[id] = true
	}
	followed := func(c history.Change) bool { _, has := s[c.Key]; return has }
	for _, e := range records {
		if e.Kind != history.Event || seen[e.ID] && !e.Changed() || !slices.ContainsFunc(e.Changes, followed) {
			continue
		}
		seen[e.ID] = true
		after := t.apply(over(proof.Found(e), s), e)
		for key := range s {
			s[key] = after[key]
		}
	}
	return s
}

func (t *trial) apply(from proof.State, e *timeline.Entry) (after proof.State) {
	if t.err == nil {
		after, t.err = from.After(t.replayer, e)
	}
	return after
}

// varies reports whether the reducer gives two outcomes from one input of the culprit's events.
func (t *trial) varies() bool {
	var repeated replay.Repetition
	if t.err == nil {
		repeated, t.err = t.claim.Repeat(t.room, t.replayer)
	}
	return repeated.Varied
}

// variesFrom is varies for one event and one state.
func (t *trial) variesFrom(from proof.State, e *timeline.Entry) bool {
	var repeated replay.Repetition
	if t.err == nil {
		repeated, t.err = from.Repeat(t.replayer, e, time.Time{})
	}
	return repeated.Varied
}

// effect is what an event does to a state.
type effect int

const (
	unknown effect = iota
	rejected
	idle
	changed
)

func (t *trial) effect(from proof.State, e *timeline.Entry) effect {
	return compare(from, t.apply(from, e))
}

// compare says how one state differs from another with the same keys.
func compare(x, y proof.State) effect {
	values := slices.AppendSeq(slices.Collect(maps.Values(x)), maps.Values(y))
	some := func(status replay.Status) bool {
		return slices.ContainsFunc(values, func(v replay.Value) bool { return v.Status == status })
	}
	switch {
	case some(replay.Unsure):
		return unknown
	case some(replay.Rejected):
		return rejected
	case maps.EqualFunc(x, y, func(v, w replay.Value) bool { return bytes.Equal(v.Seen, w.Seen) }):
		return idle
	}
	return changed
}

// over returns the keys of all the states, each with its value in the last that has it.
func over(states ...proof.State) proof.State {
	all := proof.State{}
	for _, s := range states {
		maps.Copy(all, s)
	}
	return all
}

// most returns the most that some records do under the reducer, from what they found or from the claim's state.
// A right merge may let an event lose on both sides, so it is also tried on absent keys.
func (t *trial) most(records []*timeline.Entry) (most effect) {
	for _, e := range records {
		if most = max(most, t.effect(t.claim.Start(e), e)); most != changed {
			most = max(most, t.effect(over(t.claim.Start(e), t.found(e)), e))
		}
	}
	// That comes last, since a reducer may fail on inputs that no replica had. Where they lead it doesn't count.
	defer func(was watched) { *t.watch = was }(*t.watch)
	t.watch.known = map[string][]byte{}
	for _, e := range records {
		if most == idle && !e.Whole() {
			absent := proof.State{}
			for _, c := range e.Changes {
				absent[c.Key] = replay.Value{}
			}
			most = max(most, t.effect(absent, e))
		}
	}
	return most
}

// earlierEvents is how many events earlierEffects tries. Of a whole state, each may take a replay from the last snapshot.
const earlierEvents = 16

// earlierEffects returns what the reducer does with the last events that changed something before a record. Where they lead it doesn't count.
func (t *trial) earlierEffects(last *timeline.Entry) map[effect]bool {
	defer func(was watched) { *t.watch = was }(*t.watch)
	earlier := slices.DeleteFunc(t.trail(last), func(e *timeline.Entry) bool { return e.Kind != history.Event || !e.Changed() })
	did := map[effect]bool{}
	for _, e := range earlier[max(0, len(earlier)-earlierEvents):] {
		did[t.effect(t.found(e), e)] = true
	}
	return did
}
