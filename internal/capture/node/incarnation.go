package node

import (
	"context"
	"errors"
	"maps"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// witnessInterval is how often what a peer has shown is written down.
const witnessInterval = 30 * time.Second

var errUnheard = errors.New("the node acknowledges nothing until it has heard from its peers")

// acknowledge makes a write, and returns what its acknowledgement has to carry.
//
// A peer that has lost its disk tells this node of its new incarnation before it copies
// from here. So either it gets the write, or the writer learns that the peer's own copy is gone.
func (n *Node) acknowledge(write func() error) (protocol.Incarnations, error) {
	own := n.wear.incarnations()[n.name]
	if !n.standing.mayAcknowledge() {
		return nil, errUnheard
	}
	err := write()
	n.wear.note()
	known := n.wear.incarnations()
	if err == nil && known[n.name] != own {
		err = errUnheard
	}
	return known, err
}

// incarnations returns the latest that the node knows of, its own too. The caller must not change them.
func (w *wear) incarnations() protocol.Incarnations { return *w.known.Load() }

// know needs w.mu.
func (w *wear) know(name string, shown protocol.Wear) {
	if known := w.incarnations(); known[name] < shown.Incarnation() {
		known = maps.Clone(known)
		known[name] = shown.Incarnation()
		w.known.Store(&known)
	}
}

// reincarnate is for a node that is behind, once every peer has told it of its earlier incarnations.
func (w *wear) reincarnate() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reborn == (protocol.Wear{}) {
		w.reborn = protocol.Born(w.most.Incarnation() + 1)
		w.saw(w.reborn)
	}
}

// exchange shows a peer this node's wear, and takes in what the peer knows.
func (w *wear) exchange(ctx context.Context, peer *wire.Peer) error {
	reply, err := ask(ctx, peer, protocol.Witness, w.shown())
	if err != nil {
		return err
	}
	for name, incarnation := range reply.Incarnations {
		if name != w.name {
			_, unreadable := w.witness(name, protocol.Born(incarnation))
			err = errors.Join(err, unreadable)
		}
	}
	return errors.Join(err, w.learn(reply.Most))
}

func (n *Node) witness(_ context.Context, from *wire.Session, shown protocol.Wear) (protocol.WitnessReply, error) {
	most, err := n.wear.witness(from.Name, shown)
	return protocol.WitnessReply{Most: most, Incarnations: n.wear.incarnations()}, err
}

type witnessed struct {
	protocol.Wear
	saved time.Time
}

// witness returns the most wear that a peer has shown.
func (w *wear) witness(name string, shown protocol.Wear) (protocol.Wear, error) {
	most, due, err := w.remember(name, shown)
	if due {
		// A node whose disk fails still serves its peers. It remembers while it runs, and is told again when it starts.
		if err := saveMeta(w.store, witnessKey+name, most); err != nil {
			w.log.Debug("can't note a peer's wear", "peer", name, "error", err)
		}
	}
	return most, err
}

// remember also reports whether to write the most wear down.
func (w *wear) remember(name string, shown protocol.Wear) (most protocol.Wear, due bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	peer := w.peers[name]
	if peer == nil {
		if most, err = loadMeta[protocol.Wear](w.store, witnessKey+name); err != nil {
			return most, false, err
		}
		peer = &witnessed{Wear: most}
		w.peers[name] = peer
	}
	if peer.Less(shown) {
		if due = peer.Generation < shown.Generation || time.Since(peer.saved) > witnessInterval; due {
			peer.saved = time.Now()
		}
		peer.Wear = shown
	}
	w.know(name, peer.Wear)
	return peer.Wear, due, nil
}
