// Package skim is the sweeper's short way through a room in which nothing is
// amiss, which is nearly every room on nearly every visit.
//
// It makes package examine's comparisons, but only to the point of "all is
// well": it explains nothing, and gives up at anything else than new events in
// causal order. It constructs no cuts either. It stops at boundaries where none
// is needed, because side 1 has applied the cut's events to each key before any
// later ones:
//
//	side 0:    a1 b1 a2 | c1 b2        letters are keys
//	side 1:    a2 a1 c1 b1 b2          c1 straddles the boundary, but tangles no key
//
// What is left is one pass over each log, and a walk over numbers for each pair.
// The places that it reaches are ones that examine can go on from.
package skim

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/source"
)

// ErrNotCalm says that the new records need the full examination.
var ErrNotCalm = errors.New("the room needs a closer look")

// Room is how far a room is known to be calm.
type Room struct {
	Name   string
	Window history.Pos
	Logs   []Log // all the room's, in order of replica
	Pairs  []Pair

	size int // of its last reading, as an index of readings
}

// Log is how far a log has been read.
type Log struct {
	Replica string
	Epoch   uint64
	End     history.Pos
	Chain   history.ChainHash
}

// Pair is two logs whose sides hold equal values at a place. Pairs share
// Progress where they can, so it is never changed.
type Pair struct {
	Logs [2]int
	examine.Place
	// Passed and Events grow until the caller takes them.
	Passed []examine.Boundary
	Events int64
}

// Skimmed is what one call of Advance did.
type Skimmed struct {
	Events int64 // once for each pair
	Grew   bool  // there were new records
	// Ragged says that some events which both logs of a pair hold lie past its place.
	Ragged bool
}

// CanStart reports whether a pair can be skimmed from a place.
func CanStart(p examine.Place) bool {
	return !p.Opening && !p.Adrift && p.Start == nil && !p.Progress[0].Cut.HasHoles() && !p.Progress[1].Cut.HasHoles() &&
		p.Progress[0].Cut.Contains(p.Progress[1].Cut)
}

// readings recycles the memory of records, which is most of what a visit would
// allocate. They are kept by size, or each would grow to suit the busiest room.
var readings [12]sync.Pool

// Advance reads the room's new records, and moves each pair as far as it can.
// After an error the Room is of no further use.
func (r *Room) Advance(ctx context.Context, src source.Source, replayer *replay.Replayer) (Skimmed, error) {
	x, recycled := readings[r.size].Get().(*reading)
	if !recycled {
		x = &reading{events: map[history.ID]int32{}, keys: map[string]int32{}}
	}
	defer func() {
		r.size = min(bits.Len(uint(len(x.events)))/2, len(readings)-1)
		x.size = max(x.size, r.size)
		readings[x.size].Put(x)
	}()
	active := slices.DeleteFunc(r.pairs(), r.parked)
	bases := make([]*history.Progress, len(r.Logs))
	for _, p := range active {
		for side, log := range p.Logs {
			if bases[log] == nil || p.From[side] < bases[log].Pos {
				bases[log] = p.Progress[side]
			}
		}
	}
	if err := x.read(ctx, src, r, bases); err != nil {
		return Skimmed{}, err
	}

	var skimmed Skimmed
	for i, sequel := range x.sequels {
		if end := sequel.Next() - 1; end < r.Logs[i].End {
			return Skimmed{}, ErrNotCalm // the nodes that answered are behind
		} else if end > r.Logs[i].End {
			skimmed.Grew = true
		}
	}
	for _, p := range r.pairs() {
		if r.parked(p) && p.From[0] < x.sequels[p.Logs[0]].Next()-1 && p.From[1] < x.sequels[p.Logs[1]].Next()-1 {
			return Skimmed{}, ErrNotCalm
		}
	}
	for _, p := range active {
		from := p.From[0]
		ragged, err := x.walk(p, r.Window, replayer)
		if err != nil {
			return Skimmed{}, err
		}
		if ragged && p.From[0] == from {
			return Skimmed{}, ErrNotCalm // waiting longer might hide a split
		}
		events := int64(p.From[0] - from)
		p.Events, skimmed.Events, skimmed.Ragged = p.Events+events, skimmed.Events+events, skimmed.Ragged || ragged
	}
	for i, sequel := range x.sequels {
		if len(sequel.Records) == 0 {
			continue
		}
		if bases[i] != nil && !follow(*bases[i], sequel.Records, i, active) {
			return Skimmed{}, ErrNotCalm
		}
		r.Logs[i].End, r.Logs[i].Chain = sequel.Next()-1, sequel.Chain
	}
	return skimmed, nil
}

func (r *Room) pairs() []*Pair {
	pairs := make([]*Pair, len(r.Pairs))
	for i := range pairs {
		pairs[i] = &r.Pairs[i]
	}
	return pairs
}

// parked reports whether one of a pair's logs has gone on far without the
// other. What it holds isn't read again on every visit, while the other stands still.
func (r *Room) parked(p *Pair) bool {
	return max(r.Logs[p.Logs[0]].End-p.From[0], r.Logs[p.Logs[1]].End-p.From[1]) > 2*r.Window
}

// follow gives the pairs their new progress on one log. It reports whether
// every record is a new event that comes after its parents.
func follow(progress history.Progress, records []history.Record, log int, pairs []*Pair) bool {
	var stops []history.Pos
	for _, p := range pairs {
		if side := slices.Index(p.Logs[:], log); side >= 0 && p.From[side] > p.Progress[side].Pos {
			stops = append(stops, p.From[side])
		}
	}
	slices.Sort(stops)
	stops, progress.Cut = slices.Compact(stops), progress.Cut.Clone()
	for i := range records {
		if repeat, err := progress.Advance(&records[i]); repeat || err != nil || progress.Cut.HasHoles() {
			return false
		}
		if len(stops) == 0 || progress.Pos < stops[0] {
			continue
		}
		here := progress
		stops, here.Cut = stops[1:], progress.Cut.Clone()
		for _, p := range pairs {
			if side := slices.Index(p.Logs[:], log); side >= 0 && p.From[side] == here.Pos {
				p.Progress[side] = &here
			}
		}
	}
	return true
}
