package diskid

import (
	"io"
	"slices"

	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A volume that goes back to a snapshot takes every witness on it along. So a disk is proven only by a witness off
// the volume, and no life acknowledges anything before that witness knows of it. A disk has one at a time:
//
//   - The machine's memory.
//   - If the node was stopped while a peer was down, most of the peers that were up. The disk names them.
//
// A life that finds neither needs all its partners, and tells them all of itself.
//
// Below witnessLevel an older program may have run, which heeds none of this. A proof then also takes a peer that
// has run since an earlier life. For a disk which that program used last, such a peer is all the proof there is.
const witnessLevel cluster.Level = 2

// Memory is a few bytes that outlast a node's process, and that its machine forgets when it restarts.
type Memory interface {
	io.ReaderAt
	io.WriterAt
}

// life is stored under meta.Life.
type life struct {
	Generation uint64
	Witnesses  []string // if it has stopped, and left them in the memory's place
}

// contact is what has passed between the node and a peer in this life.
type contact struct {
	heard    bool // the peer has shown its wear
	outlived bool // it had heard an earlier life, and has run ever since
	vouched  bool // it has answered, with a past of its own
	knowsMap bool // and has no doubt of its map
	lossy    bool // it has said so
	told     bool // it knows this life's generation
}

// recall takes the word of the machine's memory, which may be nil. One of an earlier life has missed what came since.
func (w *Wear) recall(memory Memory) (shown protocol.Wear) {
	if w.memory = memory; memory != nil {
		content := encodeWear(protocol.Wear{})
		size, _ := memory.ReadAt(content, 0) // then it is no witness
		shown = decodeWear(content[:size])
		w.recalled = shown != protocol.Wear{} && shown.Generation >= w.atStart.Generation
		w.announced.Store(w.recalled)
	}
	return shown
}

// memorize needs w.mu. A disk that is in doubt must stay so through a restart.
func (w *Wear) memorize(now protocol.Wear) (err error) {
	if w.memory != nil && w.announced.Load() {
		_, err = w.memory.WriteAt(encodeWear(now), 0)
	}
	return err
}

// Partners lists the peers with which the node could save a record.
func (w *Wear) Partners(m *cluster.Map) []cluster.Node {
	self, _ := m.Node(w.name)
	candidates := protocol.Candidates(m, 0)
	return slices.DeleteFunc(cluster.Without(m.Nodes, w.name), func(peer cluster.Node) bool {
		takesRecords := slices.ContainsFunc(candidates, func(n cluster.Node) bool { return n.State == peer.State })
		return !takesRecords || !m.MayHoldAlone([]cluster.Node{self, peer}, m.Lost)
	})
}

// Proven reports whether a witness has spoken that would know if the volume had been rolled back.
func (w *Wear) Proven(m *cluster.Map) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if m.Level < witnessLevel && len(m.Nodes) > 2 && !w.isOutlived() {
		return false
	}
	return w.recalled || w.isBelieved(m) || w.mostWitnesses(func(c contact) bool { return c.vouched })
}

// The next three need w.mu.

func (w *Wear) isOutlived() bool {
	for _, c := range w.contacts {
		if c.outlived {
			return true
		}
	}
	return false
}

func (w *Wear) isBelieved(m *cluster.Map) bool {
	return m.Level < witnessLevel && w.last.Generation != w.atStart.Generation && w.isOutlived()
}

func (w *Wear) mostWitnesses(have func(contact) bool) bool {
	others := slices.DeleteFunc(slices.Clone(w.last.Witnesses), func(name string) bool { return have(w.contacts[name]) })
	return w.last.Generation == w.atStart.Generation && 2*len(others) < len(w.last.Witnesses)
}

// Announced reports whether this life is known to every witness that could prove the disk as it was found.
func (w *Wear) Announced() bool { return w.announced.Load() }

// Announce is Announced, after a look at the peers that have been told.
func (w *Wear) Announce(m *cluster.Map) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.announced.Load() {
		return true
	}
	toldAll := w.caughtUp && !slices.ContainsFunc(w.Partners(m), func(n cluster.Node) bool { return !w.contacts[n.Name].told })
	if !toldAll && !w.isBelieved(m) && !w.mostWitnesses(func(c contact) bool { return c.told }) {
		return false
	}
	w.announced.Store(true)
	_ = w.memorize(w.most) // or it is as after the machine's restart
	return true
}

// Stop is for a node that will acknowledge nothing more. If it was doing without some partners, its next life may too.
func (w *Wear) Stop(m *cluster.Map, down []string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	partners := w.Partners(m)
	up, spared := cluster.Without(partners, down...), cluster.Among(partners, down...)
	isSound := w.caughtUp && w.announced.Load() && w.store.Err() == nil
	if !isSound || len(up) == 0 || len(spared) == 0 || m.MaySave(spared) {
		return nil
	}
	if err := w.memorize(protocol.Wear{}); err != nil {
		return err
	}
	w.memory = nil
	return meta.Save(w.store, meta.Life, life{w.generation, cluster.Names(up)})
}

// Hear notes what a peer has shown, and reports whether it had shown any wear before in this life of the node.
func (w *Wear) Hear(name string, shown protocol.Wear) (heardItRun bool) {
	w.meet(name, func(c *contact) { heardItRun, c.heard = c.heard, c.heard || shown != protocol.Wear{} })
	return heardItRun
}

func (w *Wear) meet(name string, change func(*contact)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.contacts[name]
	change(&c)
	w.contacts[name] = c
}
