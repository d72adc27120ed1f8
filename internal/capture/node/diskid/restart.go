package diskid

import (
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// One witness lets a restarted node vote (offvolume.go), but each can miss a whole life, which a rollback may have undone:
// the memory one that ran elsewhere, and a peer one during which it was cut off. So until a partner has answered,
// readers are told that it may alone hold what was saved while the disk lay unused, unless two of these speak against that:
//
//   - The machine's memory has the disk's wear.
//   - A peer has heard the last life stop. Beside the memory, which covers that life, it need only have been up since then.
//   - The partner had fallen silent before that stop, and no such peer has heard it since.

// restart is what is known of this life's start, under Wear.mu.
type restart struct {
	unused     protocol.Lapse // zero for a disk that had never caught up
	peers      []string       // that its map had
	remembered bool
	heardStop  bool
	stayedUp   bool     // some peer has, since an earlier life
	heardSince []string // see protocol.WitnessReply

	earlier map[string]protocol.Lapse // as found under meta.Unconfirmed
	stored  map[string]protocol.Lapse
}

func (w *Wear) beginRestart(m *cluster.Map) (err error) {
	r := &w.restart
	if w.HadCaughtUp() {
		now := w.now().UnixMicro()
		r.unused = protocol.Lapse{From: min(max(w.store.LastUsed().UnixMicro(), 0), now), Through: now}
		r.peers = cluster.Names(w.Partners(m))
	}
	r.earlier, err = meta.Load[map[string]protocol.Lapse](w.store, meta.Unconfirmed)
	r.stored = r.earlier
	return err
}

// Unconfirmed is protocol.HeadReply.Unconfirmed.
func (w *Wear) Unconfirmed() map[string]protocol.Lapse {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unconfirmed()
}

// unconfirmed needs w.mu.
func (w *Wear) unconfirmed() (lapses map[string]protocol.Lapse) {
	r := &w.restart
	for _, peer := range w.view.Map().Nodes {
		if w.answered[peer.Name] {
			continue
		}
		lapse := r.earlier[peer.Name]
		if slices.Contains(r.peers, peer.Name) && !w.isConfirmedWithout(peer.Name) {
			lapse = lapse.Cover(r.unused)
		}
		if lapse != (protocol.Lapse{}) {
			if lapses == nil {
				lapses = map[string]protocol.Lapse{}
			}
			lapses[peer.Name] = lapse
		}
	}
	return lapses
}

// isConfirmedWithout needs w.mu.
func (w *Wear) isConfirmedWithout(peer string) bool {
	r := &w.restart
	wasGone := slices.Contains(w.noWitnesses, peer) && !slices.Contains(r.heardSince, peer)
	return r.remembered && (r.stayedUp || wasGone) || r.heardStop && wasGone
}

// hearOfRestart takes in a peer's answer.
func (w *Wear) hearOfRestart(isFirst, heardStop bool, reply *protocol.WitnessReply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := &w.restart
	if heardStop && !r.heardStop {
		r.heardStop, r.heardSince = true, reply.HeardSince
	}
	// Only a first answer counts, since two machines' clocks drift apart.
	r.stayedUp = r.stayedUp || heardStop || isFirst && reply.Known > time.Since(w.opened)
	if w.judged {
		_ = w.keepUnconfirmed(w.store.SetMeta) // the next answer tries again
	}
}

// keepUnconfirmed sees to it that the next restart, however well it is witnessed, confirms no earlier one. It needs w.mu.
func (w *Wear) keepUnconfirmed(save func(key string, value []byte) error) error {
	lapses := w.unconfirmed()
	if maps.Equal(lapses, w.restart.stored) {
		return nil
	}
	err := save(meta.Unconfirmed, protocol.Encode(lapses))
	if err == nil {
		w.restart.stored = lapses
	}
	return err
}

// Known is protocol.WitnessReply.Known, for a caller that the node has heard.
func (w *Wear) Known(caller string) time.Duration {
	return time.Since(w.contactOf(cluster.Node{Name: caller}).first)
}

// HeardSince is protocol.WitnessReply.HeardSince, for a caller that the node has heard stop.
func (w *Wear) HeardSince(caller string) (peers []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if h := w.hearings[caller]; h != nil && h.stopped {
		for name, c := range w.contacts {
			if name != caller && c.last.After(h.last) {
				peers = append(peers, name)
			}
		}
	}
	return peers
}
