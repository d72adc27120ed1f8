package diskid

import (
	"maps"

	"example.com/splitpoint/internal/cluster/protocol"
)

// lastTimedIncarnation leaves a clock that is far ahead enough of the 32 bits to count on in.
const lastTimedIncarnation = 1<<32 - 1<<20

// Incarnations returns the latest that the node knows of, its own too. The caller must not change them.
func (w *Wear) Incarnations() protocol.Incarnations { return *w.known.Load() }

// Incarnation returns the node's own.
func (w *Wear) Incarnation() uint64 { return w.Incarnations()[w.name] }

// know needs w.mu.
func (w *Wear) know(name string, shown protocol.Wear) {
	if known := w.Incarnations(); known[name] < shown.Incarnation() {
		known = maps.Clone(known)
		known[name] = shown.Incarnation()
		w.known.Store(&known)
	}
}

// Reincarnate is for a node that is behind, once every peer has told it of its earlier incarnations.
// After a restore of all nodes none of them remembers the latest, which recorders do, so it counts from the time too.
func (w *Wear) Reincarnate() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reborn == (protocol.Wear{}) {
		next := w.most.Incarnation() + 1
		if second := w.now().Unix(); second > 0 && second < lastTimedIncarnation {
			next = max(next, uint64(second))
		}
		w.reborn = protocol.Born(next)
		w.rebornAlone = len(w.answered) == 1 // the file beside the data
		w.saw(w.reborn)
	}
}
