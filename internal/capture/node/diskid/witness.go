package diskid

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Shown is what to tell a peer. Until the node has caught up and that peer has answered, it is nothing
// new but a rebirth, so that the peer's answer can be compared with the disk as it was found.
func (w *Wear) Shown(peer string) protocol.Wear {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.caughtUp || !w.answered[peer] {
		return w.reborn
	}
	return protocol.Wear{Generation: w.generation, Commits: w.store.Commits()}
}

// Word is what a peer has said of itself, as in protocol.WitnessReply.
type Word struct {
	Ready, MapInDoubt bool
	Broken            time.Duration
}

// Exchange shows a peer this node's wear, and takes in what the peer knows.
func (w *Wear) Exchange(ctx context.Context, peer *wire.Peer) (Word, error) {
	asked := time.Now()
	reply, err := calls.Ask(ctx, peer, protocol.Witness, protocol.WitnessRequest{Wear: w.Shown(peer.Name()), Life: w.life})
	if err != nil {
		if ctx.Err() == nil && time.Since(asked) < calls.Patience/2 { // refused, and not lost in a cut
			w.hearHangUp(peer.Name(), nil)
		}
		return Word{}, err
	} else if reply.Unproven {
		return Word{}, errors.Join(ErrUnproven, w.learnOfPast(peer.Name(), reply.Most))
	}
	w.touch(peer.Name())
	w.mu.Lock()
	isFirst := !w.answered[peer.Name()]
	w.mu.Unlock()
	if reply.Own != (protocol.Wear{}) {
		_, err = w.Witness(peer.Name(), reply.Own)
		w.mu.Lock()
		w.hear(peer.Name(), reply.Own)
		w.mu.Unlock()
	}
	for name, incarnation := range reply.Incarnations {
		if name != w.name {
			_, unreadable := w.Witness(name, protocol.Born(incarnation))
			err = errors.Join(err, unreadable)
		}
	}
	if err = errors.Join(err, w.learn(peer.Name(), reply.Most)); err == nil && !reply.Unfilled {
		w.hasFilledWitness.Store(true)
	}
	heardTheStop := reply.HeardItStop && reply.Most.Generation >= w.atStart.Generation && !slices.Contains(w.noWitnesses, peer.Name())
	w.hearFounding(reply.Founding)
	w.hearOfRestart(isFirst, err == nil && heardTheStop, &reply)
	if err == nil && heardTheStop {
		w.proven.Store(true)
	}
	if err == nil && reply.IsNextLife && reply.Most.Generation == w.atStart.Generation {
		w.meet(peer.Name(), func(c *contact) { c.knowsNoOtherLife, c.heardTheLast = true, reply.HeardItsLast })
	}
	w.hearDoubt(peer.Name(), &reply)
	return Word{Ready: reply.Votes, MapInDoubt: reply.MapInDoubt, Broken: reply.Broken}, err
}

// learnOfPast takes a word that may be about another cluster's node. It counts only against a disk with no past,
// or two emptied nodes would begin anew beside the last copy.
func (w *Wear) learnOfPast(witness string, shown protocol.Wear) error {
	if w.atStart != (protocol.Wear{}) || shown == (protocol.Wear{}) {
		return nil
	}
	return w.learn(witness, shown)
}

// Witness returns the most wear that a peer has shown.
func (w *Wear) Witness(name string, shown protocol.Wear) (protocol.Wear, error) {
	if w.Incarnations()[name] < shown.Incarnation() {
		if err := w.noteRebirth(name); err != nil {
			w.log.Warn("can't record that records may have been lost", "error", err)
		}
	}
	most, due, err := w.remember(name, shown)
	if due {
		// A node whose disk fails still serves its peers. It remembers while it runs, and is told again when it starts.
		if err := w.store.SyncMeta(); err != nil {
			w.log.Debug("can't note a peer's wear", "peer", name, "error", err)
		}
	}
	return most, err
}

// remember notes each growth, and also reports whether it is one that must be durable at once.
func (w *Wear) remember(name string, shown protocol.Wear) (most protocol.Wear, due bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	most, loaded := w.peers[name]
	if !loaded {
		if most, err = meta.Load[protocol.Wear](w.store, meta.Witness+name); err != nil {
			return most, false, err
		}
	}
	if most.Less(shown) {
		most, due = shown, most.Generation < shown.Generation
		_ = w.store.NoteMeta(meta.Witness+name, protocol.Encode(most)) // see Witness
	}
	w.peers[name] = most
	w.know(name, most)
	return most, due, nil
}
