// Package skim is the sweeper's short way through a room in which nothing is
// amiss, which is nearly every room on nearly every visit.
//
// It makes package examine's comparisons, but only to the point of "all is
// well": it explains nothing, and gives up at anything else than new events in
// causal order. Each event is checked once for all replicas (reading.go). What
// is left for each pair of them is a walk over numbers and hashes (walk.go).
//
// A walk prefers boundaries at which no cut has to be constructed, because side
// 1 has applied the cut's events to each key before any later ones:
//
//	side 0:    a1 b1 a2 | c1 b2        letters are keys
//	side 1:    a2 a1 c1 b1 b2          c1 straddles the boundary, but tangles no key
//
// A busy room has none, so there it constructs one now and then, as examine
// does. Either way the places that it reaches are ones that examine can go on from.
package skim

import (
	"context"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
)

// ErrNotCalm says that the new records need the full examination.
var ErrNotCalm = errors.New("the room needs a closer look")

// ErrUnread says that the new records couldn't be had the short way.
var ErrUnread = errors.New("the room's new records weren't read")

// Room is how far a room is known to be calm.
type Room struct {
	Name   string
	Window history.Pos
	Logs   []Log // all the room's, in order of replica
	Pairs  []Pair
}

// Log is how far a log is known to go.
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

	tangled []history.StateHash // the values of some keys that are tangled at the place, as terms of the state hash
}

// Skimmed is what one call of Advance did.
type Skimmed struct {
	Events int64 // once for each pair
	Grew   bool  // there were new records
	More   bool  // some are still to be read
	// Ragged says that some events which both logs of a pair hold lie past its place.
	Ragged bool
}

// CanStart reports whether a pair can be skimmed from a place.
func CanStart(p examine.Place) bool {
	return !p.Opening && !p.Adrift && p.Start == nil && !p.Progress[0].Cut.HasHoles() && !p.Progress[1].Cut.HasHoles() &&
		p.Progress[0].Cut.Contains(p.Progress[1].Cut)
}

// Advance reads the room's new records, and moves each pair as far as it can.
// After any error but ErrUnread the Room is of no further use.
func (r *Room) Advance(ctx context.Context, src source.Source, replayer *replay.Replayer) (Skimmed, error) {
	active, parked := make([]*Pair, 0, 10), make([]*Pair, 0, 10)
	for i := range r.Pairs {
		if p := &r.Pairs[i]; r.parks(p) {
			parked = append(parked, p)
		} else {
			active = append(active, p)
		}
	}
	sequels, bases, done, err := r.fetch(ctx, src, active)
	if err != nil {
		return Skimmed{}, err
	}
	defer done()
	x, err := newReading(sequels, bases, replayer)
	defer x.recycle()
	if err != nil {
		return Skimmed{}, err
	}
	skimmed, err := r.lengthen(sequels)
	if err != nil {
		return Skimmed{}, err
	}
	for _, p := range active {
		from := p.From[0]
		ragged, err := x.walk(p, r.Window)
		if err != nil {
			return Skimmed{}, err
		}
		if p.From[0] == from && (ragged || (sequels[p.Logs[0]].More || sequels[p.Logs[1]].More) && !r.parks(p)) {
			return Skimmed{}, ErrNotCalm // waiting longer might hide a split
		}
		events := int64(p.From[0] - from)
		p.Events, skimmed.Events, skimmed.Ragged = p.Events+events, skimmed.Events+events, skimmed.Ragged || ragged
	}
	for log := range x.logs {
		if !x.follow(log, active) {
			return Skimmed{}, ErrNotCalm
		}
	}
	skimmed.More = skimmed.More || slices.ContainsFunc(parked, func(p *Pair) bool { return !r.parks(p) })
	return skimmed, nil
}

// lengthen notes how far the logs go now.
func (r *Room) lengthen(sequels []source.Sequel) (skimmed Skimmed, err error) {
	for i, sequel := range sequels {
		log, end := &r.Logs[i], sequel.Next()-1
		if skimmed.More = skimmed.More || sequel.More; end > log.End {
			log.End, log.Chain, skimmed.Grew = end, sequel.Chain, true
		} else if end < log.End && !sequel.More {
			return Skimmed{}, ErrNotCalm // the nodes that answered are behind
		}
	}
	return skimmed, nil
}

// parks reports whether one of a pair's logs has gone on far without the
// other. What it holds isn't read again on every visit, while the other stands still.
func (r *Room) parks(p *Pair) bool {
	left := [2]history.Pos{r.Logs[p.Logs[0]].End - p.From[0], r.Logs[p.Logs[1]].End - p.From[1]}
	return min(left[0], left[1]) == 0 && max(left[0], left[1]) > 2*r.Window
}

// follow gives the pairs their new progress on one log. It reports whether
// every record is a new event that comes after its parents.
func (x *reading) follow(log int, pairs []*Pair) bool {
	l := &x.logs[log]
	if l.base == nil {
		return true
	}
	stops := make([]history.Pos, 0, 8)
	for _, p := range pairs {
		if side := slices.Index(p.Logs[:], log); side >= 0 && p.From[side] > p.Progress[side].Pos {
			stops = append(stops, p.From[side])
		}
	}
	slices.Sort(stops)
	stops = slices.Compact(stops)
	state, cut := l.base.State, l.base.Cut.Clone()
	for i := range int32(len(l.notes)) {
		e := &x.events[l.notes[i].event]
		if !cut.Apply(e.dot, x.parents[e.firstParent:][:len(e.model.Parents)]) || cut.HasHoles() {
			return false
		}
		for _, t := range l.touchesOf(i) {
			state = state.Sub(t.before).Add(t.after)
		}
		if len(stops) == 0 || l.first+history.Pos(i) < stops[0] {
			continue
		}
		here := &history.Progress{Pos: stops[0], State: state, Cut: cut, Sight: l.base.Sight}
		if stops = stops[1:]; int(i+1) < len(l.notes) {
			here.Cut = cut.Clone()
		}
		for _, p := range pairs {
			if side := slices.Index(p.Logs[:], log); side >= 0 && p.From[side] == here.Pos {
				p.Progress[side] = here
			}
		}
	}
	return true
}
