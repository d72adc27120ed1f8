package inspect

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// gatherer reads a log backwards, keeping the first value that it meets for
// each key. No snapshot is stored, but the state hash is a sum over the keys,
// so it can stop as soon as those that it has add up to it.
type gatherer struct {
	point    *Point
	life     *timeline.Life  // the point's, and then those that its snapshot came from
	wanted   map[string]bool // nil for all keys
	values   map[string][]byte
	sum      history.StateHash
	next     history.Pos // the newest position still to read
	stride   history.Pos
	followed map[history.Place]bool // so that restores which name each other can't hold it up
	whole    *timeline.Entry        // the last event, where the reducer can't be split by key
	complete bool                   // a wanted key that is not in values is absent
}

func newGatherer(p *Point, keys []string) *gatherer {
	g := &gatherer{point: p, life: p.life, values: map[string][]byte{}, followed: map[history.Place]bool{}, next: p.Pos, stride: 256}
	if len(keys) > 0 {
		g.wanted = map[string]bool{}
		for _, key := range keys {
			g.wanted[key] = true
		}
	}
	for key, value := range p.Keys {
		g.meet(key, value.Seen)
	}
	g.judge()
	return g
}

func (g *gatherer) meet(key string, value []byte) {
	if _, met := g.values[key]; !met && (g.wanted == nil || g.wanted[key]) {
		g.values[strings.Clone(key)] = bytes.Clone(value) // copies hold on to no page of the log
		g.sum = g.sum.Add(history.KeyHash(key, value))
	}
}

func (g *gatherer) unsure(key string) bool {
	projected := g.point.Keys[key]
	return projected != nil && projected.Status != replay.Sure
}

func (g *gatherer) judge() {
	life := g.life
	g.complete = g.complete || g.next == 0 && life.Start == timeline.Born ||
		g.wanted != nil && len(g.values) == len(g.wanted) ||
		g.wanted == nil && g.point.Sure && g.sum == g.point.Hash
}

// first is the oldest position that can tell anything about the state.
func (g *gatherer) first() history.Pos {
	life := g.life
	if life.Start == timeline.Restored {
		return life.Base
	}
	return life.Base + 1
}

func (g *gatherer) done() bool { return g.complete || g.next < g.first() }

func (g *gatherer) step(progress func(done, total int64)) error {
	if g.done() {
		return nil
	}
	from := g.next + 1 - min(g.stride, g.next+1-g.first())
	entries, err := g.life.Log.Range(from, g.next)
	if err != nil {
		return err
	}
	for _, e := range slices.Backward(entries) {
		for _, c := range e.Changes {
			g.meet(c.Key, c.After)
		}
		if e.Whole() && e.Kind == history.Event {
			g.whole = e
		}
		if g.complete = e.Whole() || e.Kind != history.Event && e.Extra.Listed; g.complete {
			break
		}
	}
	g.next, g.stride = from-1, nextStride(g.stride, entries)
	g.judge()
	if progress != nil && g.life == g.point.life {
		progress(int64(g.point.Pos-g.next), int64(g.point.Pos+1-g.first()))
	}
	if !g.complete && g.next < g.first() && g.life.Start == timeline.Restored {
		g.follow(entries[0])
	}
	return nil
}

// follow goes on at the record that a restore names as its source, if that held the same state.
func (g *gatherer) follow(restore *timeline.Entry) {
	from := restore.Extra.From
	log, err := g.life.Log.Room.Log(from.Replica)
	if err != nil || from.Pos == 0 || from.Pos > log.End || len(log.Lacks(from.Pos, from.Pos)) > 0 || g.followed[from] {
		return
	}
	if held, err := log.ProgressAt(from.Pos); err == nil && held.State == restore.Extra.State {
		lives := log.Lives(from.Pos)
		g.life, g.next, g.followed[from] = lives[len(lives)-1], from.Pos, true
	}
}

// nextStride lengthens the reads for as long as the records are small.
func nextStride(stride history.Pos, read []*timeline.Entry) history.Pos {
	const mostBytes, recordBytes = 16 << 20, 256
	size := 0
	for _, e := range read {
		size += recordBytes + 2*len(e.Payload)
	}
	return min(4*stride, history.Pos(max(1, mostBytes*len(read)/size)))
}

// expandWhole puts the state itself in place of the hash that the log records for it.
func (g *gatherer) expandWhole() error {
	var value replay.Value
	if projected := g.point.Keys[history.WholeKey]; projected != nil {
		value = projected.Value
	} else if g.whole != nil {
		result, after, err := g.point.replayer.Check(g.whole)
		if err != nil {
			return err
		}
		if result != replay.Right {
			return fmt.Errorf("the whole state is unknown, since the reducer doesn't reproduce the log up to position %d", g.whole.Pos)
		}
		value = after[0]
	}
	state, known, err := g.point.replayer.State(value)
	if known {
		g.values[history.WholeKey] = state
	}
	return err
}

// shortfall says why some keys are unknown, if any are.
func (g *gatherer) shortfall() error {
	life := g.point.life
	for _, key := range slices.Sorted(maps.Keys(g.point.Keys)) {
		if g.unsure(key) && (g.wanted == nil || g.wanted[key]) {
			return fmt.Errorf("the key %q can't be brought to this cut, since the reducer doesn't reproduce replica %q there; try --at with one of its own positions", key, life.Log.Replica)
		}
	}
	if g.complete {
		return nil
	}
	if life = g.life; life.Start == timeline.Restored {
		return fmt.Errorf("replica %q was restored at position %d from a snapshot that wasn't captured, so the keys that no event has touched since are unknown",
			life.Log.Replica, life.Base)
	}
	return fmt.Errorf("the keys that no event has touched since position %d are unknown: %w", life.Base, Lacking(life.Log.Lacks(life.Base, life.Base)))
}
