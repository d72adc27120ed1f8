package diskid

import (
	"time"

	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A node that falls behind is in doubt until it has heard a peer that isn't. If there is none, all were put back
// from copies. The cluster may then have had a later map, with a longer retention, and records that none of them knows.

// doubt is stored under meta.Doubt.
type doubt struct {
	Open    bool
	Since   int64 // when the disk had last been in use, in Unix microseconds, or zero
	Restore protocol.Restore
}

// MapInDoubt reports whether the node has fallen behind, and neither a peer nor an admin has vouched for its map since.
func (w *Wear) MapInDoubt() bool { return w.doubt.Load().Open }

// Restore returns what is known of restores of all nodes.
func (w *Wear) Restore() protocol.Restore { return w.doubt.Load().Restore }

// Confirm takes an admin's word.
func (w *Wear) Confirm(word protocol.Confirmation) error {
	return w.changeDoubt(func(d *doubt) {
		if d.Open = false; word.NothingLost {
			d.Restore.Cleared = d.Restore.Through
		}
	})
}

// NoteRestore is for a node that is behind and has heard all its peers.
func (w *Wear) NoteRestore(now time.Time) error {
	return w.changeDoubt(func(d *doubt) {
		if d.Open {
			d.Restore = d.Restore.Merge(protocol.Restore{Lapse: protocol.Lapse{From: d.Since, Through: max(now.UnixMicro(), d.Restore.Through+1)}})
		}
	})
}

func (w *Wear) beginDoubt() error {
	return w.changeDoubt(func(d *doubt) {
		if !d.Open && !w.setBack {
			d.Open, d.Since = true, max(w.store.LastUsed().UnixMicro(), 0)
		}
	})
}

// changeDoubt holds for this life even if it can't be stored.
func (w *Wear) changeDoubt(change func(*doubt)) error {
	w.doubting.Lock()
	defer w.doubting.Unlock()
	next := *w.doubt.Load()
	if change(&next); next == *w.doubt.Swap(&next) {
		return nil
	}
	return meta.Save(w.store, meta.Doubt, next)
}
