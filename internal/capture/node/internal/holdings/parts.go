package holdings

import (
	"iter"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// RunID is the store's name for a run.
func RunID(log protocol.LogID, epoch uint64) store.RunID {
	return store.RunID{Room: log.Room, Replica: log.Replica, Epoch: epoch}
}

// WantsByRoom turns parts into reads of the store, one for each row of parts of one room. It reuses the slice.
func WantsByRoom(parts []protocol.Part) iter.Seq2[string, []store.Want] {
	return func(yield func(string, []store.Want) bool) {
		var wants []store.Want
		for i, p := range parts {
			wants = append(wants, store.Want{Replica: p.Log.Replica, Epoch: p.Epoch, From: p.From, To: p.To})
			if i+1 < len(parts) && parts[i+1].Log.Room == p.Log.Room {
				continue
			}
			if !yield(p.Log.Room, wants) {
				return
			}
			wants = wants[:0]
		}
	}
}

// Coverage is the positions that some blocks hold.
type Coverage map[store.RunID]succession.Set

// CoverageOf needs blocks that are opened.
func CoverageOf(blocks []store.Block) Coverage {
	c := Coverage{}
	for _, b := range blocks {
		for i := range b.Opened.Extents {
			e := &b.Opened.Extents[i]
			id := store.RunID{Room: b.Opened.Room, Replica: e.Replica, Epoch: e.Epoch}
			c[id] = append(c[id], protocol.Interval{From: e.First, To: e.Last})
		}
	}
	for id, intervals := range c {
		c[id] = succession.SetOf(intervals)
	}
	return c
}

// Leaves returns what the blocks don't hold of some parts.
func (c Coverage) Leaves(parts []protocol.Part) (rest []protocol.Part) {
	for _, p := range parts {
		rest = append(rest, protocol.PartsOf(p.Log, p.Epoch, succession.Between(p.From, p.To).Without(c[RunID(p.Log, p.Epoch)]))...)
	}
	return rest
}
