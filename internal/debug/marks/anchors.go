package marks

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A book goes by positions, and a late run moves those. So it is used only with the numbering that it was made under,
// or where a chain hash ties it to the new one. What can't be checked is discarded.

// Anchor ties the book to a log's contents, as far as any lane may have read it.
type Anchor struct {
	_     struct{} `cbor:",toarray"`
	Pos   history.Pos
	Chain history.ChainHash
	Epoch uint64
}

// Fit discards the book unless a room has all the records that it has read, where it has read them.
func (b *Book) Fit(room *timeline.Room) error {
	var checks errgroup.Group
	var unfit atomic.Bool
	checks.SetLimit(readsAtOnce)
	for replica, anchor := range b.Anchors {
		l, err := room.Log(replica)
		if err != nil || anchor.Pos > l.End {
			unfit.Store(true)
			break
		}
		checks.Go(func() error {
			holds, err := anchor.check(l)
			if !holds && err == nil {
				unfit.Store(true)
			}
			return err
		})
	}
	if err := checks.Wait(); !unfit.Load() {
		return err
	}
	b.Discard()
	return nil
}

// holds is check, for a reader that can do without the book.
func (a Anchor) holds(l *timeline.Log) bool {
	holds, err := a.check(l)
	return holds && err == nil
}

// check reports whether a log is proved to be the one that was read, as far as both go.
func (a Anchor) check(l *timeline.Log) (bool, error) {
	numberedAlike, isLacking := a.Epoch == l.Epoch, len(l.Lacks(a.Pos, a.Pos)) > 0
	switch {
	case a.Pos == 0, numberedAlike && (a.Pos != l.End || isLacking):
		return true, nil
	case a.Pos > l.End, isLacking && a.Pos != l.Expired:
		return false, nil
	case isLacking:
		chain, err := l.ChainAtFloor()
		return chain == a.Chain && chain != history.ChainHash{}, err
	}
	chain, err := l.ChainAt(a.Pos)
	return chain == a.Chain, err
}

// ReadPast lists the logs of which the book has read more than a head has.
func (b *Book) ReadPast(head source.Head) (replicas []string) {
	ends := map[string]history.Pos{}
	for _, log := range head.Logs {
		ends[log.Replica] = log.End
	}
	for replica, anchor := range b.Anchors {
		if anchor.Pos > ends[replica] {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}
