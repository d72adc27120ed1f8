package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// longClaim is the size above which a claim gets a key of its own for good, or every save of its room would write it again.
const longClaim = 1 << 10

// A room's runs lie under two keys, so that a save needn't write those that no longer change. Each restart of a recorder adds
// such a run, and with pod names so does each move.
//
//	index.PastKeys  the runs that others have succeeded; from level 4, in a crowded room, all as they once were
//	index.RoomKeys  the rest, and the room's last run. These stand in place of any that the first key has too.

// layersLevel is that from which both keys may have a run.
const layersLevel = 4

// putRuns writes a locked room's runs.
func (j *journal) putRuns(batch index.Batch, r *room) {
	batch.Set(namedKey(index.RoomKeys, r.name), j.putPastRuns(batch, r))
}

// putPastRuns writes the past if that is due, and returns the other runs.
func (j *journal) putPastRuns(batch index.Batch, r *room) []byte {
	for i := range r.runs {
		if run := &r.runs[i]; (len(run.claim) > longClaim || run.apart != nil) && !bytes.Equal(run.claim, run.apart) {
			run.apart = run.claim
			batch.Set(runPrefix(index.ClaimKeys, RunID{r.name, run.replica, run.epoch}), run.claim)
		}
	}
	changed, allBytes, hasSucceeded := r.changedRuns()
	isLayered := len(r.runs) >= crowd && j.takesLayers.Load()
	isDue := hasSucceeded
	if r.sincePast += len(changed); isLayered { // once the changes have cost as much as that will
		isDue = r.sincePast > allBytes || len(changed) > allBytes/4
	}
	if !isDue && !r.pastIsStale {
		return changed
	}
	past, others := make([]byte, 0, allBytes), changed[:0]
	for i := range r.runs {
		run, start := &r.runs[i], len(past)
		if isLayered || run.inPast != 0 || !r.isNewest(i) {
			past = appendRuns(past, r.runs[i:i+1])
			run.inPast = xxh3.Hash(past[start:])
		}
		if run.inPast == 0 || i+1 == len(r.runs) {
			others = appendRuns(others, r.runs[i:i+1])
		}
	}
	if r.sincePast, r.pastIsStale = 0, false; len(past) > 0 {
		batch.Set(namedKey(index.PastKeys, r.name), past)
	} else {
		batch.Delete(namedKey(index.PastKeys, r.name))
	}
	return others
}

// changedRuns returns the last run and all that the past lacks as they are, and reports whether another has succeeded any of those.
func (r *room) changedRuns() (changed []byte, allBytes int, hasSucceeded bool) {
	changed = make([]byte, 0, 640)
	for i := range r.runs {
		start := len(changed)
		changed = appendRuns(changed, r.runs[i:i+1])
		allBytes += len(changed) - start
		if inPast := r.runs[i].inPast; inPast != 0 && i+1 < len(r.runs) && inPast == xxh3.Hash(changed[start:]) {
			changed = changed[:start]
		} else if !r.isNewest(i) {
			hasSucceeded = true
		}
	}
	return changed, allBytes, hasSucceeded
}

// isNewest reports whether a run is the last of its log.
func (r *room) isNewest(i int) bool {
	return i+1 == len(r.runs) || r.runs[i+1].replica != r.runs[i].replica
}

// loadRuns reads a room, with or without its lock. A run never leaves the past
// unless it is forgotten, and that is read second, so a save in between can't hide one.
func loadRuns(x *index.Index, room string) (runs []run, isStub bool, err error) {
	newest, err := x.Get(namedKey(index.RoomKeys, room))
	if err == nil && newest == nil {
		newest, _, err = loadStub(x, room)
		isStub = newest != nil
	}
	if err != nil || newest == nil {
		return nil, false, err
	}
	past, err := x.Get(namedKey(index.PastKeys, room))
	if err == nil {
		runs, err = readRuns(nil, newest, false)
	}
	if err == nil {
		runs, err = readRuns(runs, past, true)
	}
	slices.SortStableFunc(runs, func(a, b run) int { return a.compare(b.replica, b.epoch) })
	runs = slices.CompactFunc(runs, func(a, b run) bool { return a.compare(b.replica, b.epoch) == 0 })
	for i := 0; i < len(runs) && err == nil; i++ {
		if r := &runs[i]; r.claim == nil {
			r.claim, err = x.Get(runPrefix(index.ClaimKeys, RunID{room, r.replica, r.epoch}))
			r.apart = r.claim
		}
	}
	return runs, isStub, err
}

// appendRuns writes, for each run, its replica, epoch, last checkpoint, claim and holding.
func appendRuns(b []byte, runs []run) []byte {
	for i := range runs {
		r, claim := &runs[i], runs[i].claim
		if r.apart != nil {
			claim = nil
		}
		b = r.filed.append(field.Text(field.Uints(field.Text(b, r.replica), r.epoch, uint64(r.checkpointed)), claim))
	}
	return b
}

// readRuns appends those under one key.
func readRuns(runs []run, encoded []byte, isPast bool) ([]run, error) {
	for in := field.NewReader(encoded); !in.Done(); {
		rest := in.Rest()
		r := run{replica: sharedName(in.View()), epoch: in.Uint(), checkpointed: history.Pos(in.Uint()), claim: append([]byte(nil), in.Bytes()...), filed: readHolding(&in)}
		if in.Failed() {
			return nil, fmt.Errorf("a room's entry: %w", ErrIndex)
		}
		if r.held = r.filed.clone(); isPast {
			r.inPast = xxh3.Hash(rest[:len(rest)-len(in.Rest())])
		}
		runs = append(runs, r)
	}
	return runs, nil
}
