package diskid

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A node that falls behind may have had a later map, with a longer retention. It doubts its own until it has heard
// so many peers without that doubt that one of them would know. If a partner has fallen behind too,
// the two may have saved records that no node knows any more.

// clockSlack is how far the nodes' clocks may differ before one restore is taken for two, which errs on the safe side.
const clockSlack = 2 * time.Second

// doubt is stored under meta.Doubt.
type doubt struct {
	Open    bool  // of the map
	Lossy   bool  // until the node has caught up
	Since   int64 // when the disk had last been in use, in Unix microseconds, or zero
	Found   int64 `cbor:",omitempty"` // when it was first found Lossy
	Restore protocol.Restore
}

// MapInDoubt reports whether the node has fallen behind, and neither enough peers nor an admin have vouched for its map since.
func (w *Wear) MapInDoubt() bool { return w.doubt.Load().Open }

// Lossy is protocol.WitnessReply.Lossy.
func (w *Wear) Lossy() bool { return w.doubt.Load().Lossy }

// hearDoubt takes in a peer's answer.
func (w *Wear) hearDoubt(name string, reply *protocol.WitnessReply) {
	var joined bool
	hasPast := reply.Votes || !reply.Unfilled || reply.Own.Generation > 0
	w.meet(name, func(c *contact) {
		joined = w.judged
		c.knowsMap, c.lossy = c.knowsMap || (hasPast && !reply.MapInDoubt), c.lossy || reply.Lossy
	})
	inherits := reply.MapInDoubt && w.Unused() && !joined // a node that has yet to join has no other word on the map
	isKnown := (inherits || w.MapInDoubt()) && w.peersKnowMap(w.view.Map())
	_ = w.changeDoubt(func(d *doubt) { // the next life hears the same
		d.Open, d.Restore = (d.Open || inherits) && !isKnown, d.Restore.Merge(reply.Restore)
	})
}

// peersKnowMap reports whether the other nodes are too few to have had a later map by themselves.
func (w *Wear) peersKnowMap(m *cluster.Map) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !m.IsQuorum(slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return w.contacts[n.Name].knowsMap }))
}

// Restore returns what is known of restores of all nodes.
func (w *Wear) Restore() protocol.Restore { return w.doubt.Load().Restore }

// Confirm takes an admin's word.
func (w *Wear) Confirm(word protocol.Confirmation) error {
	return w.changeDoubt(func(d *doubt) {
		if d.Open, d.Restore.Confirmed = false, d.Restore.Through; word.NothingLost {
			if word.Ever {
				d.Restore.ClearedAll = d.Restore.Through
			}
			d.Restore.Cleared = d.Restore.Through
		}
	})
}

// NoteRestore is for a node that is behind and has heard all its peers.
func (w *Wear) NoteRestore(m *cluster.Map) error {
	self, _ := m.Node(w.name)
	if !takesRecords(m, self) {
		return nil
	}
	partners := w.Partners(m)
	w.mu.Lock()
	mayHaveLost := len(partners) == 0 || slices.ContainsFunc(partners, func(n cluster.Node) bool {
		return w.contacts[n.Name].lossy && m.MaySave([]cluster.Node{self, n}) // for earlier maps, see noteRebirth
	})
	w.mu.Unlock()
	return w.changeDoubt(func(d *doubt) {
		if !d.Lossy || !mayHaveLost {
			return
		}
		if d.Restore.Through < d.Found-clockSlack.Microseconds() { // a peer notes this loss only once it has heard this node
			d.Restore = d.Restore.Ended()
		}
		d.noteLapse(d.Since, w.now())
	})
}

// NoteRemoval is for a map that has given up some nodes of the one before, which may be nil. The losses up to the given version were mended.
func (w *Wear) NoteRemoval(before, m *cluster.Map, mended uint64) error {
	if before == nil || m.Lost == before.Lost {
		return nil
	}
	lost := slices.DeleteFunc(m.GivenUpSince(before), func(n cluster.Node) bool { return w.contactOf(n).idle })
	if len(lost) == 0 {
		return nil
	}
	if self, _ := before.Node(w.name); w.Lossy() && takesRecords(before, self) {
		lost = append(lost, self)
	}
	if !before.MayHoldAlone(lost, mended) {
		return nil
	}
	return w.changeDoubt(func(d *doubt) {
		if w.notedUnder < m.Lost { // a peer's note of this removal comes only after its map
			d.Restore = d.Restore.Ended()
		}
		d.noteLapse(0, w.now())
	})
}

// noteRebirth is for a peer that has lost its disk. What it saved with a node that has been
// given up, or with any that could be its partner under an earlier map, may have had no other copy yet.
func (w *Wear) noteRebirth(name string) error {
	m := w.view.Map()
	peer, listed := m.Node(name)
	settled, err := meta.Load[uint64](w.store, meta.Settled)
	if settled == 0 || settled >= m.PlacedSince() || !listed || w.contactOf(peer).idle { // a node that has yet to fill can't tell
		return err
	}
	w.meet(name, func(c *contact) { c.rebornAt = settled })
	lost := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return w.contactOf(n).rebornAt != settled })
	if !m.MayHoldAlone(lost, settled) {
		return nil
	}
	return w.changeDoubt(func(d *doubt) { d.noteLapse(0, w.now()) })
}

func (d *doubt) noteLapse(from int64, now time.Time) {
	d.Restore = d.Restore.Merge(protocol.Restore{Lapse: protocol.Lapse{From: from, Through: max(now.UnixMicro(), d.Restore.Through+1)}})
}

func (w *Wear) beginDoubt() error {
	if w.setBack {
		return nil
	}
	return w.changeDoubt(func(d *doubt) {
		if d.Open = true; !d.Lossy {
			d.Lossy, d.Found, d.Since = true, w.now().UnixMicro(), max(w.store.LastUsed().UnixMicro(), d.Restore.Through)
		}
	})
}

// changeDoubt holds for this life even if it can't be stored, which the next call tries again.
func (w *Wear) changeDoubt(change func(*doubt)) error {
	w.doubting.Lock()
	defer w.doubting.Unlock()
	next := *w.doubt.Load()
	if change(&next); next.Restore.Through != w.Restore().Through {
		w.notedUnder = w.view.Map().Lost
	}
	if next == *w.doubt.Swap(&next) && w.unstored == nil {
		return nil
	}
	w.unstored = meta.Save(w.store, meta.Doubt, next)
	return w.unstored
}
