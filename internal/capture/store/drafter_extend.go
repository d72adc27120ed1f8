package store

import (
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/short"
)

// Adding a run to its tip visits five cache lines, none of which is likely to be
// in the cache, and each of which leads to the next. A miss costs 200 ns alone and
// 10 among others. So each step is taken for many runs in a loop of its own, whose
// reads the processor overlaps. Some of those reads serve only that purpose.

// groupRuns is how many runs' rooms are locked together.
const groupRuns = 64

// intake is scratch space for one pack.
type intake struct {
	pack.Decoder
	logs   []uint64 // each run's, as tips knows it
	tips   []*piece
	rooms  []*room
	sizes  []int // what each is likely to add to its tape
	locked []int // runs whose rooms are
	left   []int // runs that are still to be taken
	sink   uint64
}

var intakes = sync.Pool{New: func() any { return new(intake) }}

// findTips looks up a pack's runs.
func (dr *drafter) findTips(in *intake, runs []pack.Run) {
	in.logs, in.tips, in.rooms = in.logs[:0], in.tips[:0], in.rooms[:0]
	var sink uint64
	for i := range runs {
		in.logs = append(in.logs, dr.tips.hash(runs[i].Room, runs[i].Replica))
	}
	for _, log := range in.logs {
		sink += dr.tips.bucket(log)[0].log.Load()
	}
	for _, log := range in.logs {
		in.tips = append(in.tips, dr.tips.find(log))
	}
	for _, p := range in.tips {
		var r *room
		if p != nil {
			r = p.room
		}
		in.rooms = append(in.rooms, r)
	}
	for _, r := range in.rooms {
		if r != nil {
			sink += r.noted.Load()
		}
	}
	in.sink, in.sizes = sink, in.sizes[:0]
	record := 0
	for i := range runs {
		size := 0
		for _, content := range runs[i].Contents {
			if size += recordHeadBytes; !in.IsRepeat(record) {
				size += len(content)
			}
			record++
		}
		in.sizes = append(in.sizes, size)
	}
}

// extendTips adds the runs that simply continue their tips, and returns the others, in order.
func (dr *drafter) extendTips(in *intake, runs []pack.Run, pin uint64, now time.Duration) (left []int) {
	dr.findTips(in, runs)
	in.left = in.left[:0]
	for first := 0; first < len(runs); first += groupRuns {
		in.locked = in.locked[:0]
		group := in.rooms[first:min(first+groupRuns, len(runs))]
		for i, r := range group {
			// Waiting for one room while holding others could deadlock.
			if r != nil && !in.tips[first+i].passed && r.mu.TryLock() {
				in.locked = append(in.locked, first+i)
			} else {
				group[i] = nil
			}
		}
		var sink uint64
		for _, i := range in.locked {
			sink += in.tips[i].draft.pin
		}
		for _, i := range in.locked {
			if p := in.tips[i]; p.isTip { // else its tape may have gone
				sink += uint64(p.draft.tape.peek(in.sizes[i]))
			}
		}
		for _, i := range in.locked { // this late, since a whole pack's pages would not stay in the TLB
			for n := range runs[i].Bodies {
				sink += dr.models.bucket(&runs[i].Bodies[n]).filled.Load()
			}
		}
		in.sink += sink
		for i, r := range group {
			if r == nil || !dr.extend(in.tips[first+i], &runs[first+i], pin, now) {
				in.left = append(in.left, first+i)
			}
		}
		for _, i := range in.locked {
			in.rooms[i].mu.Unlock()
		}
	}
	return in.left
}

// extendAlone is extend for a room that may have to be waited for.
func (dr *drafter) extendAlone(p *piece, run *pack.Run, pin uint64, now time.Duration) bool {
	if p == nil {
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
	r.used, r.ahead, p.ahead = true, true, true
	r.aheadBy = max(r.aheadBy, now)
	dr.addToPiece(p, run, pin)
	dr.feed.note(r)
	return true
}
