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

// putRuns writes a locked room's runs. Each restart of a recorder adds one. So
// those that have been succeeded lie apart, and are written only when they change.
func (r *room) putRuns(batch index.Batch) {
	batch.Set(namedKey(index.RoomKeys, r.name), r.putOtherRuns(batch))
}

// putOtherRuns writes all but each log's newest run, and returns those.
func (r *room) putOtherRuns(batch index.Batch) []byte {
	newest, past := make([]byte, 0, 640), []byte(nil)
	for i := range r.runs {
		if run := &r.runs[i]; (len(run.claim) > longClaim || run.apart != nil) && !bytes.Equal(run.claim, run.apart) {
			run.apart = run.claim
			batch.Set(runPrefix(index.ClaimKeys, RunID{r.name, run.replica, run.epoch}), run.claim)
		}
		if r.isNewest(i) {
			newest = appendRuns(newest, r.runs[i:i+1])
		} else {
			past = appendRuns(past, r.runs[i:i+1])
		}
	}
	if hash := xxh3.Hash(past); past != nil && hash != r.past {
		r.past = hash
		batch.Set(namedKey(index.PastKeys, r.name), past)
	}
	return newest
}

// isNewest reports whether a run is the last of its log.
func (r *room) isNewest(i int) bool {
	return i+1 == len(r.runs) || r.runs[i+1].replica != r.runs[i].replica
}

// loadRuns reads a room, with or without its lock. A run only ever moves from the
// first key to the second, so a save in between can repeat one but not hide it.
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
		runs, err = readRuns(slices.Concat(past, newest))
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

func readRuns(encoded []byte) (runs []run, err error) {
	for in := field.NewReader(encoded); !in.Done(); {
		r := run{replica: sharedName(in.View()), epoch: in.Uint(), checkpointed: history.Pos(in.Uint()), claim: append([]byte(nil), in.Bytes()...), filed: readHolding(&in)}
		if in.Failed() {
			return nil, fmt.Errorf("a room's entry: %w", ErrIndex)
		}
		r.held = r.filed.clone()
		runs = append(runs, r)
	}
	return runs, nil
}
