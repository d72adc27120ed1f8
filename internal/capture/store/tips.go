package store

import (
	"hash/maphash"
	"sync/atomic"
	"unsafe"

	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/format/short"
)

// A log's tip is the piece that holds its last record. At the usual load a run
// is a record or two, and finding its room, its run and its draft by name costs
// some twenty cache misses, each waiting for the one before. So a run that
// simply continues a tip is added to it directly, and leaves the room's account
// of what it holds to be brought up to date by whoever next locks the room.

// tips finds tips. It is a cache of fixed size: a log that isn't in it takes the long way.
type tips struct {
	seed    maphash.Seed
	buckets []tipBucket
}

// A tipBucket is one cache line.
type tipBucket [4]struct {
	log   atomic.Uint64
	piece atomic.Pointer[piece]
}

func newTips(bytes int64) tips { return tips{maphash.MakeSeed(), bulk.Table[tipBucket](bytes)} }

// hash identifies a log. Two that share one are told apart by their chains, which start from their names.
func (t *tips) hash(room, replica string) uint64 {
	return maphash.String(t.seed, room)*3 + maphash.String(t.seed, replica)
}

func (t *tips) bucket(log uint64) *tipBucket { return bulk.Slot(t.buckets, log) }

// find returns a piece that was the log's tip a moment ago, or nil.
func (t *tips) find(log uint64) *piece {
	bucket := t.bucket(log)
	for i := range bucket {
		if bucket[i].log.Load() == log {
			return bucket[i].piece.Load()
		}
	}
	return nil
}

// set makes a piece its log's tip. It needs the room's lock.
func (t *tips) set(log uint64, p *piece) {
	p.log, p.isTip = log, true
	t.put(log, p)
}

func (t *tips) put(log uint64, p *piece) {
	bucket := t.bucket(log)
	slot := &bucket[log%uint64(len(bucket))]
	for i := range bucket {
		if bucket[i].log.Load() == log {
			slot = &bucket[i]
			break
		} else if bucket[i].piece.Load() == nil {
			slot = &bucket[i]
		}
	}
	slot.log.Store(log)
	slot.piece.Store(p)
}

// unset ends a piece's time as a tip. It needs the room's lock.
func (t *tips) unset(p *piece) {
	if p.isTip {
		bucket := t.bucket(p.log)
		for i := range bucket {
			bucket[i].piece.CompareAndSwap(p, nil)
		}
	}
	p.isTip = false
}

// catchUp enters in a locked room's runs what their tips have taken.
func (r *room) catchUp() {
	if !r.ahead {
		return
	}
	r.ahead = false
	r.expectRuns()
	for _, d := range r.drafts {
		for _, p := range d.pieces {
			if p.ahead {
				run := r.run(p.replica, p.epoch)
				run.grew, run.grewIn = growth{p.to, r.aheadBy}, r.noted.Load()
				last := run.held.last()
				p.ahead, last.To, last.Chain, last.Time = false, p.to, p.chain, p.time
			}
		}
	}
}

// expectRuns prefetches what catchUp needs of a locked room, in three steps. Each piece would wait for five misses of its own.
func (r *room) expectRuns() {
	const fewRuns = 12 // of more, most are past
	if len(r.runs) > fewRuns {
		return
	}
	for i := range r.runs {
		bulk.ExpectLines(&r.runs[i], 3)
	}
	for _, d := range r.drafts {
		bulk.ExpectLines(d, 2)
	}
	for i := range r.runs {
		bulk.Expect(unsafe.StringData(r.runs[i].replica))
		bulk.ExpectLines(r.runs[i].held.last(), 2)
	}
	for _, d := range r.drafts {
		for _, p := range d.pieces {
			bulk.ExpectLines(p, 2)
		}
	}
}

// confirm reports whether a piece holds the last record of a log's latest run. If so, it brings its sound up to date.
func (r *room) confirm(p *piece) bool {
	i, found := r.find(p.replica, p.epoch)
	if r.gone || !found || r.successor(p.replica, p.epoch) != nil {
		return false
	}
	held := &r.runs[i].held
	if last := held.last(); last == nil || last.To != p.to {
		return false
	}
	p.sound = uint16(min(p.to+1-held.soundSince(p.to), short.Reach))
	return true
}

// check unsets a locked room's tips that no longer are such, after any
// change to the room: a claim, an import, expiry or a drop.
func (t *tips) check(r *room) {
	r.disturbed = false
	for _, d := range r.drafts {
		for _, p := range d.pieces {
			if p.isTip && !r.confirm(p) {
				t.unset(p)
			}
		}
	}
}
