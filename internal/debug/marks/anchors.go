package marks

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A book goes by positions, and a late run moves those. So it is used only with the numbering that it was made under,
// or where a chain hash ties it to the new one. What can't be checked is dropped (retreat.go).

// Anchor ties the book to a log's contents, as far as any lane may have read it.
type Anchor struct {
	_     struct{} `cbor:",toarray"`
	Pos   history.Pos
	Chain history.ChainHash
	Epoch uint64
}

// Fit takes the book back to before whatever has changed in the records that it has read, or else discards it.
// With ErrOutOfReach it has done neither.
func (b *Book) Fit(room *timeline.Room) error {
	var replicas []string // those that aren't plainly as they were read
	for replica, anchor := range b.Anchors {
		if l := room.Find(replica); l == nil || anchor.Pos != l.End || anchor.Epoch != l.Epoch || anchor.Chain != l.Chain {
			replicas = append(replicas, replica)
		}
	}
	slices.Sort(replicas)
	fits := make([]bool, len(replicas))
	var checks errgroup.Group
	checks.SetLimit(readsAtOnce)
	for i, replica := range replicas {
		if anchor, l := b.Anchors[replica], room.Find(replica); l != nil && anchor.Pos <= l.End {
			checks.Go(func() (err error) {
				fits[i], err = anchor.check(l)
				return err
			})
		}
	}
	if err := checks.Wait(); err != nil || !slices.Contains(fits, false) {
		return err
	}
	var changed []string
	for i, replica := range replicas {
		if !fits[i] {
			changed = append(changed, replica)
		}
	}
	return b.retreat(room, changed)
}

// holds is check, for a reader that can do without the book.
func (a Anchor) holds(l *timeline.Log) bool {
	holds, err := a.check(l)
	return holds && err == nil
}

// check reports whether a log is proved to be the one that was read, as far as both go.
func (a Anchor) check(l *timeline.Log) (bool, error) {
	if a.Pos == 0 || a.Epoch == l.Epoch && (a.Pos != l.End || len(l.Lacks(a.Pos, a.Pos)) > 0) {
		return true, nil
	}
	return l.Holds(a.tie())
}

func (a Anchor) tie() timeline.Tie { return timeline.Tie{Pos: a.Pos, Chain: a.Chain} }

// ReadPast lists the logs of which the book has read more than a head has.
func (b *Book) ReadPast(head source.Head) (replicas []string) {
	ends := make(map[string]history.Pos, len(head.Logs))
	for i := range head.Logs {
		ends[head.Logs[i].Replica] = head.Logs[i].End
	}
	for replica, anchor := range b.Anchors {
		if anchor.Pos > ends[replica] {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}
