package store

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

// To spell out what a peer has missed costs more than it did to take it, and falls on the nodes that carry all
// acknowledgements meanwhile. But that peer mostly holds what the records rest on, and so can keep them short.

// ReadAsStored is Read for a peer's Import. Its blocks may be short, unless the room has damage, and Import then checks their chains.
func (s *Store) ReadAsStored(name string, wants []Want, maxBytes int) ([]Block, error) {
	sp := s.spelling(name, new(hand))
	_, err := s.partOf(name, func(r *room) Room {
		sp.leavesShort = !slices.ContainsFunc(r.runs, func(run run) bool { return len(run.held.Damaged) > 0 })
		return Room{}
	})
	if err != nil {
		return nil, err
	}
	return s.readBy(sp, wants, maxBytes)
}

// founded returns those of some opened blocks that may be imported, in an order in which each short one follows all that it
// rests on. It spells out each short one, and leaves out any that it can't, or whose foundation might expire before it is filed.
func (s *Store) founded(blocks []Block) (founded []Block, _ error) {
	for len(blocks) > 0 {
		n := 1
		for n < len(blocks) && blocks[n].Opened.Room == blocks[0].Opened.Room {
			n++
		}
		ofRoom := slices.Clone(blocks[:n])
		if blocks = blocks[n:]; slices.ContainsFunc(ofRoom, func(b Block) bool { return b.Opened.IsShort() }) {
			var err error
			if ofRoom, err = s.foundedInRoom(ofRoom); err != nil {
				return nil, err
			}
		}
		founded = append(founded, ofRoom...)
	}
	return founded, nil
}

func (s *Store) foundedInRoom(waiting []Block) (founded []Block, _ error) {
	name := waiting[0].Opened.Room
	held, err := s.summary(name)
	if err != nil {
		return nil, err
	}
	f := foundation{held: held, baseOf: s.options.ClaimBase, runs: map[RunID]*foundationRun{}}
	takesShort, oldest := s.mayHoldShort() && s.cutter.of(name) == nil, s.Now().Add(-time.Duration(s.retention.Load())/2)
	chains := chainCheck{store: s}
	defer chains.close()
	for before := -1; len(founded) > before && err == nil; { // a block may rest on a later one, of another replica's
		before = len(founded)
		waiting = slices.DeleteFunc(waiting, func(b Block) bool {
			isYoung := b.Arrived.IsZero() || b.Arrived.After(oldest)
			isFounded := !b.Opened.IsShort() || takesShort && isYoung && f.bearsAll(b.Opened)
			if !isFounded {
				return false
			}
			isSound, failure := chains.holdsIn(b.Opened)
			if err = errors.Join(err, failure); isSound {
				f.add(b.Opened)
				founded = append(founded, b)
			}
			return true
		})
	}
	return founded, err
}

// foundation is what a room will hold once some blocks are filed.
type foundation struct {
	held   Room
	baseOf func(claim []byte) (epoch uint64, pos history.Pos) // or nil
	runs   map[RunID]*foundationRun
}

type foundationRun struct {
	Holding
	base history.Pos
}

func (f *foundation) run(span *block.Extent) *foundationRun {
	id := RunID{Replica: span.Replica, Epoch: span.Epoch}
	if f.runs[id] == nil {
		held := f.held.run(id)
		f.runs[id] = &foundationRun{Holding: held.clone()}
		if f.baseOf != nil && held.Claim != nil {
			_, f.runs[id].base = f.baseOf(held.Claim)
		}
	}
	return f.runs[id]
}

func (f *foundation) add(b *block.Block) {
	for i := range b.Extents {
		if run, extent := f.run(&b.Extents[i]), extentOfSpan(&b.Extents[i]); !run.contradicts(&extent, nil) {
			run.add(extent)
		}
	}
}

// bearsAll asks it of every span, also of one that is held already, since a read spells out the whole block.
func (f *foundation) bearsAll(b *block.Block) bool {
	for i := range b.Extents {
		if span := &b.Extents[i]; !f.run(span).bears(extentOfSpan(span)) {
			return false
		}
	}
	return true
}

// bears reports whether the run soundly holds all that some records may rest on, and joins their chain.
func (r *foundationRun) bears(e Extent) bool {
	if e.From <= r.Expired || len(r.Damaged) > 0 || r.contradicts(&e, nil) {
		return false
	}
	// Nothing rests on a record across a gap, or on another run's.
	beginsAnew := func(e *Extent) bool { return e.Gap > 0 || e.From == r.base+1 }
	since := r.soundSince(e.From - 1)
	if since <= short.Earliest(e.From) || beginsAnew(&e) {
		return true
	}
	before := r.extentAt(e.From - 1)
	return before != nil && before.From == since && beginsAnew(before)
}
