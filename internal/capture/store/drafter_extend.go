package store

import (
	"time"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/short"
)

// Adding a run to its tip visits five cache lines, none of which is likely to be in the cache, and each of which
// leads to the next. A miss costs 200 ns alone and 15 among others. So each step is taken for many runs in a loop of
// its own. Prefetches that are spread between the runs' work do worse: each waits alone for the page table.

// groupRuns is how many runs take each step together.
const groupRuns = 64

// tipGroup is what is known of the logs of some runs. It lies on the stack, where the collector needn't hear of each pointer.
type tipGroup struct {
	logs [groupRuns]uint64 // as tips knows them
	tips [groupRuns]*piece // a moment ago, or nil
}

// findTips looks up at most groupRuns runs, and prefetches what extend will need.
func (dr *drafter) findTips(g *tipGroup, runs []pack.Run) {
	logs, tips := g.logs[:len(runs)], g.tips[:len(runs)]
	for i := range runs {
		logs[i] = dr.tips.hash(runs[i].Room, runs[i].Replica)
	}
	for _, log := range logs {
		bulk.Expect(dr.tips.bucket(log))
	}
	for i, log := range logs {
		tips[i] = dr.tips.find(log)
	}
	for i, p := range tips {
		if bulk.Expect(p); passesWaypoint(&runs[i]) {
			bulk.ExpectAll(p)
		}
	}
	for _, p := range tips {
		p.expectDraft()
	}
	var bytes [groupRuns]int
	for i := range runs {
		bytes[i] = dr.expectModels(&runs[i])
	}
	for i, p := range tips {
		p.expectTape(bytes[i])
	}
	dr.chunks.expect()
}

// expectModels prefetches where a run's new bodies will be noted, and returns what it is likely to add to a tape.
func (dr *drafter) expectModels(r *pack.Run) (bytes int) {
	for i := range min(len(r.Bodies), groupRuns) {
		if bytes += recordHeadBytes; r.Recalled == nil || r.Recalled[i] == 0 {
			bulk.Expect(dr.models.bucket(&r.Bodies[i]))
			bytes += len(r.Contents[i])
		}
	}
	return bytes
}

// expectDraft and expectTape read without the room's lock. They only choose what to prefetch, so a stale word does no harm.
//
//go:norace
func (p *piece) expectDraft() {
	if p != nil {
		bulk.Expect(p.room)
		bulk.Expect(p.draft)
	}
}

//go:norace
func (p *piece) expectTape(bytes int) {
	if p != nil && !p.passed {
		d := p.draft
		end := uintptr(unsafe.Pointer(d.tape.last)) + chunkBytes
		next := end - uintptr(d.tape.free)
		for line := next &^ (bulk.Line - 1); line < min(next+uintptr(bytes), end); line += bulk.Line {
			bulk.Prefetch(line)
		}
		if bytes > d.tape.free { // it may take another chunk
			bulk.Expect(&d.counted)
			bulk.Prefetch(uintptr(unsafe.Pointer(unsafe.SliceData(d.tape.chunks))) + uintptr(len(d.tape.chunks))*unsafe.Sizeof(d.tape.last))
		}
	}
}

func (dr *drafter) lockAndExtend(p *piece, run *pack.Run, pin uint64, now time.Duration) bool {
	if p == nil || p.passed {
		return false
	}
	p.room.mu.Lock()
	defer p.room.mu.Unlock()
	return dr.extend(p, run, pin, now)
}

// extend adds a run to a locked room's tip, and reports false if it does anything but continue that.
// A run that reaches a milestone takes the long way too.
func (dr *drafter) extend(p *piece, run *pack.Run, pin uint64, now time.Duration) bool {
	r := p.room
	if r.disturbed && len(r.runs) < crowd {
		dr.tips.check(r)
	} else if r.disturbed && p.isTip && !p.ahead && !r.confirm(p) { // one that is ahead has been checked since
		dr.tips.unset(p)
	}
	continues := p.isTip && run.First == p.to+1 && run.Gap == 0 && run.Epoch == p.epoch && run.Follows(p.chain)
	if !continues || run.Last() > p.to|(milestonePositions-1) || len(run.Restores) > 0 {
		return false
	}
	if run.Rests() && (run.First-run.Since > history.Pos(p.sound) || dr.cutter.of(run.Room) != nil) {
		return false
	}
	run.Prev, p.sound = p.chain, min(p.sound+uint16(len(run.Contents)), short.Reach)
	r.noteArrival(now)
	r.used, r.ahead, p.ahead = true, true, true
	dr.addToPiece(p, run, pin)
	dr.feed.noteRecords(r)
	return true
}
