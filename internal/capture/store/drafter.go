package store

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/short"
)

// drafter makes drafts, fills them and seals them. It owns their memory, and does no I/O.
type drafter struct {
	backlog *backlog
	feed    *feed
	cutter  *cutter
	tips    tips
	models  models
	chunks  chunkPool
	serial  atomic.Uint64 // of the last draft
}

func newDrafter(b *backlog, f *feed, c *cutter, memory int64) *drafter {
	return &drafter{
		backlog: b, feed: f, cutter: c, tips: newTips(memory / 64),
		models: bulk.Table[modelBucket](memory / 64), chunks: chunkPool{slabBytes: memory / 64},
	}
}

// draftFor returns the draft that suits a run, which lies in one window.
func (dr *drafter) draftFor(r *room, run *pack.Run) *draft {
	var d *draft
	window := windowOf(run.First)
	for _, candidate := range slices.Backward(r.drafts) {
		if !candidate.takes(run) {
			continue
		}
		if candidate.low <= window && window <= candidate.high {
			d = candidate
			break
		}
		if candidate.records < smallDraft {
			d = candidate
		}
	}
	if d == nil {
		d = dr.newDraft(r, window, 0)
	}
	d.cover(window)
	return d
}

// newDraft adds a draft to a locked room, and expects it to take so many chunks.
func (dr *drafter) newDraft(r *room, window uint64, chunks int) *draft {
	d := &draft{room: r, serial: dr.serial.Add(1), pieces: make([]*piece, 0, min(len(r.runs), 5)), low: window, high: window, firstEpoch: math.MaxUint64}
	d.tape.chunks = make([]*chunk, 0, chunks*5/4+2)
	d.users.Store(1)
	r.drafts = append(r.drafts, d)
	return d
}

// addToPiece copies a decoded run of one window to the end of a piece. It needs the room's lock.
func (dr *drafter) addToPiece(p *piece, r *pack.Run, pin uint64) {
	d := p.draft
	if d.records == 0 {
		dr.backlog.enlist(d, pin)
	} else if pin < d.pin {
		dr.backlog.repin(d, pin)
	}
	chunks, bytes, beside := len(d.tape.chunks), int(d.bytes), 0
	if passesWaypoint(r) && r.First > p.from {
		p.waypoints, beside = append(p.waypoints, waypoint{r.First, r.Prev}), int(unsafe.Sizeof(waypoint{}))
	}
	p.to, p.chain, p.time = r.Last(), r.Chain, r.Times[len(r.Times)-1]
	for _, c := range r.Checkpoints {
		p.checkpoints, beside, bytes = append(p.checkpoints, c), beside+len(c.Cut), bytes+len(c.Cut)
	}
	for i, content := range r.Contents {
		model, known := dr.models.find(d, r, i)
		var spare [modelHeadBytes]byte
		size := modelHeadBytes
		if bytes += short.Size(content); known {
			size = recordHeadBytes
		}
		head := d.tape.extendBy(size)
		inPlace := head != nil
		if !inPlace {
			head = spare[:size]
		}
		binary.LittleEndian.PutUint32(head, uint32(p.number)|uint32(model)<<16)
		binary.LittleEndian.PutUint64(head[4:], uint64(r.Times[i]))
		if !known {
			binary.LittleEndian.PutUint32(head[recordHeadBytes:], uint32(len(content)))
		}
		if !inPlace {
			d.tape.write(head, &dr.chunks)
		}
		if !known {
			d.tape.write(content, &dr.chunks)
		}
	}
	d.records, d.bytes = d.records+uint16(len(r.Contents)), int32(bytes)
	if grown := int64((len(d.tape.chunks)-chunks)*chunkBytes + beside); grown > 0 {
		dr.backlog.bytes.Add(grown)
		d.counted += grown
	}
	if d.records >= draftRecords || d.bytes >= draftBytes {
		dr.seal(d)
	}
}

// seal ends a draft, and queues it to become a block. It needs the room's lock.
func (dr *drafter) seal(d *draft) {
	if !d.sealed {
		for _, p := range d.pieces {
			dr.tips.unset(p)
		}
		d.sealed, d.room.sealedOne = true, true
		dr.backlog.queue(d)
	}
}

// sealPassed seals the drafts whose windows every replica has passed. Waiting
// for the slowest puts all copies of an event in one block, which stores it once.
func (dr *drafter) sealPassed(r *room) {
	slowest := history.Pos(history.MaxPos)
	for i := range r.runs {
		newest := r.isNewest(i)
		if last := r.runs[i].held.last(); newest && last != nil {
			slowest = min(slowest, last.To)
		} else if newest {
			return
		}
	}
	for _, d := range r.drafts {
		if d.high < windowOf(slowest+1) && d.records >= smallDraft {
			dr.seal(d)
		}
	}
}

// sealDue seals the drafts that are due, or all.
func (dr *drafter) sealDue(all bool) {
	now := dr.backlog.clock.Load()
	for d := dr.backlog.nextDue(now, all); d != nil; d = dr.backlog.nextDue(now, all) {
		dr.sealNow(d, !all)
	}
}

// sealNow seals a draft of a room that isn't locked. If its logs go on, their tips get a new one.
func (dr *drafter) sealNow(d *draft, logsGoOn bool) {
	d.room.mu.Lock()
	defer d.room.mu.Unlock()
	if !d.sealed && logsGoOn {
		dr.handOn(d)
	}
	dr.seal(d)
}

var pieceCopies = sync.Pool{New: func() any { return new([]piece) }}

// handOn moves a draft's tips to a new draft, as empty pieces, and leaves copies
// in their places. That spares each log the long way. It needs the room's lock.
func (dr *drafter) handOn(d *draft) {
	for _, p := range d.pieces {
		bulk.ExpectAll(p)
	}
	var next *draft
	d.copies = pieceCopies.Get().(*[]piece)
	*d.copies = slices.Grow((*d.copies)[:0], len(d.pieces))[:len(d.pieces)]
	copies := *d.copies
	for i, p := range d.pieces {
		// A crowd's idle logs are left behind, or their pieces would outgrow their numbers.
		if !p.isTip || (p.from > p.to && len(d.pieces) >= crowd) {
			continue
		}
		if next == nil {
			next = dr.newDraft(d.room, windowOf(p.to), len(d.tape.chunks))
		}
		copies[i], d.pieces[i] = *p, &copies[i]
		copies[i].isTip, copies[i].ahead = false, false
		p.from, p.gap, p.prev, p.checkpoints, p.waypoints = p.to+1, 0, p.chain, nil, nil
		next.adopt(p)
		next.cover(windowOf(p.to))
	}
}

// letGo ends one use of a draft.
func (dr *drafter) letGo(d *draft) {
	if d.users.Add(-1) == 0 {
		dr.chunks.put(d.tape.chunks)
		if d.copies != nil {
			clear(*d.copies)
			pieceCopies.Put(d.copies)
		}
		d.tape.chunks, d.pieces, d.copies = nil, nil, nil // it may stay among the waiting for a while
	}
}

func (dr *drafter) closeViews(views []view) {
	for _, v := range views {
		dr.letGo(v.draft)
	}
}
