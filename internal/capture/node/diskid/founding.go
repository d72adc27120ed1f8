package diskid

import (
	"cmp"

	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A cluster was founded when the first of its empty nodes started. Each proposes its own start, and takes the least that
// it hears, unless a peer has a past. A client that knows of an earlier founding shows that all the nodes have lost theirs.

func (w *Wear) loadFounding() (err error) {
	if w.founding.At, err = meta.Load[int64](w.store, meta.Founded); w.founding.At == 0 && w.atStart == (protocol.Wear{}) {
		w.founding = protocol.Founding{At: w.now().UnixMicro(), Proposed: true}
	}
	return err
}

// Founding is protocol.WitnessReply.Founding.
func (w *Wear) Founding() protocol.Founding {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.founding
}

// hearFounding takes in a peer's.
func (w *Wear) hearFounding(theirs protocol.Founding) {
	w.mu.Lock()
	defer w.mu.Unlock()
	own := w.founding
	switch {
	case own.Proposed && !theirs.Proposed:
		w.founding = theirs
	case own.Proposed == theirs.Proposed && theirs.At > 0:
		w.founding.At = min(cmp.Or(own.At, theirs.At), theirs.At)
	}
	if w.founding != own && !w.founding.Proposed {
		_ = w.store.NoteMeta(meta.Founded, protocol.Encode(w.founding.At)) // or else the next life hears it again
	}
}

// settleFounding is for a node that has caught up, just before it stores that. It needs w.mu.
func (w *Wear) settleFounding() error {
	if !w.founding.Proposed {
		return nil
	}
	w.founding.Proposed = false
	return w.store.NoteMeta(meta.Founded, protocol.Encode(w.founding.At))
}

// CompareFounding takes the founding that a client knows of, and returns the node's. Either is zero if there is none.
func (w *Wear) CompareFounding(known int64) (own int64, err error) {
	founding := w.Founding()
	if founding.Proposed {
		return 0, nil
	}
	if 0 < known && known < founding.At {
		err = w.changeDoubt(func(d *doubt) {
			d.Restore = d.Restore.Merge(protocol.Restore{Lapse: protocol.Lapse{Through: founding.At}})
		})
	}
	return founding.At, err
}
