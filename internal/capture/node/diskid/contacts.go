package diskid

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// contact is what has passed between the node and a peer in this life.
type contact struct {
	first, last time.Time // of its calls and answers
	knowsMap    bool      // it has answered with a past of its own, and no doubt of its map
	lossy       bool      // it has said so
	rebornAt    uint64    // the map under which this node had last settled, when that one took a new incarnation
	idle        bool      // it takes no records, and this node has fetched those that it had

	knowsNoOtherLife bool          // between the one that the disk ends with and this one: see intact.go
	heardTheLast     bool          // wear of the former
	lastShown        protocol.Wear // by its own last life, as that stopped
}

func (w *Wear) meet(name string, change func(*contact)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.contacts[name]
	change(&c)
	w.contacts[name] = c
}

// Partners lists the peers with which the node could save a record.
func (w *Wear) Partners(m *cluster.Map) []cluster.Node {
	self, _ := m.Node(w.name)
	return slices.DeleteFunc(cluster.Without(m.Nodes, w.name), func(peer cluster.Node) bool {
		return !takesRecords(m, peer) || !m.MayHoldAlone([]cluster.Node{self, peer}, m.Lost)
	})
}

func takesRecords(m *cluster.Map, node cluster.Node) bool {
	return slices.ContainsFunc(protocol.Candidates(m, 0), func(n cluster.Node) bool { return n.State == node.State })
}

// NoteDrained notes which of a map's nodes hold nothing that this one lacks. One that has yet to fill takes all drained ones for such.
func (w *Wear) NoteDrained(m *cluster.Map, settled uint64) {
	fetched := settled == 0 || settled >= m.PlacedSince()
	for _, n := range m.Nodes {
		w.meet(n.Name, func(c *contact) { c.idle = (c.idle || fetched) && !takesRecords(m, n) })
	}
}

func (w *Wear) contactOf(n cluster.Node) contact {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.contacts[n.Name]
}

// touch notes a peer's call or answer.
func (w *Wear) touch(name string) {
	var returned bool
	w.meet(name, func(c *contact) {
		c.last, returned = time.Now(), slices.Contains(w.outlived, name)
		c.first = cmp.Or(c.first, c.last)
	})
	if returned {
		w.NoteSilences()
	}
}

// NoteSilences has the disk name the peers that this life has gone on without. What those heard end wasn't its stop.
func (w *Wear) NoteSilences() {
	peers := cluster.Names(cluster.Without(w.view.Map().Nodes, w.name))
	w.mu.Lock()
	inDoubt := !w.judged && !w.Proven()
	silent := slices.DeleteFunc(peers, func(name string) bool {
		if inDoubt && slices.Contains(w.noWitnesses, name) { // and so it must stay through a restart
			return false
		}
		if last := w.contacts[name].last; !last.IsZero() {
			return time.Since(last) < hearingGap
		}
		return !slices.Contains(w.outlived, name) && (!w.caughtUp || time.Since(w.opened) < hearingGap)
	})
	same := slices.Equal(silent, w.outlived) || w.store.NoteMeta(meta.Outlived, protocol.Encode(silent)) != nil
	if !same {
		w.outlived = silent
	}
	if w.mu.Unlock(); !same {
		_ = w.store.SyncMeta() // a store that fails acknowledges nothing more
	}
}
