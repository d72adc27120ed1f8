package inspect

import (
	"maps"
	"math"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
)

// The search past drifts reads whole lineages, and nearly always finds nothing. Each place that it can find has a running
// hash that differs from the wanted one by some sum of the lineage's drifts. A log's index lists those drifts, and
// says where such hashes may lie. If no place there would change the pair, the search is needless.

// mostOffsets bounds the sums that are looked up. Past that the index rules too little out.
const mostOffsets = 1 << 14

// isNeedless reports whether the indexes prove that seeking some hashes would change nothing.
func (d *driftSearch) isNeedless(hashes []*wanted) bool {
	cleared := make([]bool, len(d.logs))
	var group sync.WaitGroup
	for i, log := range d.logs {
		sought := slices.DeleteFunc(slices.Clone(hashes), func(w *wanted) bool { return !w.mayBeOn(log.Replica) })
		if len(sought) == 0 {
			cleared[i] = true
		} else if d.logTellsAll(log, slices.ContainsFunc(sought, (*wanted).isUnfound)) {
			group.Go(func() { cleared[i] = d.hasNoNearerPlace(log, sought) })
		}
	}
	group.Wait()
	return !slices.Contains(cleared, false)
}

func (w *wanted) isUnfound() bool { return w.nearest[0].Pos == 0 }

// logTellsAll reports whether the search would go by a log's own records alone.
func (d *driftSearch) logTellsAll(log *timeline.Log, seeksUnfound bool) bool {
	lives := d.forest.Of(log.Replica)
	if len(lives) == 0 || !beginsAlone(lives[0]) || slices.ContainsFunc(lives[1:], takesOtherValues) {
		return false
	}
	if !seeksUnfound {
		return true
	}
	root := lives[0].Root()
	if d.forest.ProbeStart(root) != nil || root.Attached { // the search notes that the hash may be from before a first check
		return false
	}
	return d.forest.Beginning(root.Begins).Complete || listsItsState(lives[0]) || !d.sharesFirstValues(root)
}

// beginsAlone reports whether a log's first life knows no value from another log.
func beginsAlone(life *lineage.Life) bool {
	for ; life.Source != nil && !listsItsState(life); life = life.Source {
		own, failed := life.First()
		theirs, err := life.Source.First()
		if failed != nil || err != nil {
			return false
		}
		if life.From != life.Source.Begins || own.State != theirs.State || givesValues(life.Source) {
			return false
		}
	}
	return true
}

// takesOtherValues reports whether a life begins with other values than its log's records leave.
func takesOtherValues(life *lineage.Life) bool { return !life.Restarts() && !listsItsState(life) }

func listsItsState(life *lineage.Life) bool {
	if life.Start != timeline.Restored {
		return false
	}
	restore, err := life.Log.At(life.Base)
	return err == nil && restore.Extra.Listed
}

// givesValues reports whether a life's restore may give any.
func givesValues(life *lineage.Life) bool {
	if life.Start != timeline.Restored {
		return false
	}
	restore, err := life.Log.At(life.Base)
	return err != nil || restore.Extra.Listed || len(restore.Changes) > 0
}

// sharesFirstValues reports whether another lineage may have begun with a root's state, so that its first values show drifts too.
func (d *driftSearch) sharesFirstValues(root *lineage.Life) bool {
	own, err := root.First()
	return err != nil || slices.ContainsFunc(d.forest.Lives, func(other *lineage.Life) bool {
		if other == root || other.Restarts() {
			return false
		}
		theirs, err := other.Root().First()
		return err != nil || theirs.State == own.State
	})
}

// hasNoNearerPlace reports whether a log's index proves that no sum of its drifts gives one of some hashes a place that counts.
func (d *driftSearch) hasNoNearerPlace(log *timeline.Log, sought []*wanted) bool {
	index := d.guide.Index(log)
	offsets := offsetsOf(index.Ledger())
	if offsets == nil {
		return false
	}
	for _, w := range sought {
		reach := d.reach(w)
		q := lookup.Query{From: log.Expired + 1, To: log.End}
		q.InTime = func(earliest, latest int64) bool { return d.distance(min(max(d.moment, earliest), latest)) <= reach }
		for offset := range offsets {
			q.Terms = append(q.Terms, lookup.Term(w.ours.Lo-offset))
		}
		for _, part := range index.Narrow(q) {
			counts := false
			err := walk(log, part.From, part.To, func(e *timeline.Entry, at *position) error {
				if d.distance(e.Time) <= reach && (at.blind || offsets[w.ours.Lo-at.state.Lo]) {
					counts = counts || d.wouldCount(w, e)
				}
				return nil
			})
			if counts || err != nil {
				return false
			}
		}
	}
	return true
}

// reach is the greatest distance at which a place of a hash can change the pair, unless a nearer one does too.
func (s *search) reach(w *wanted) uint64 {
	if s.hashes[0].nearest[0].Replica == s.hashes[1].nearest[0].Replica && w.replica == "" { // then one on any other replica counts
		return math.MaxUint64
	}
	return w.nearest[0].distance
}

// wouldCount reports whether a sighting at a record would replace one that a hash has.
func (s *search) wouldCount(w *wanted, e *timeline.Entry) bool {
	tried := *w
	tried.note(s.sighting(w, e))
	return w.mayBeAt(e.Pos) && tried.nearest != w.nearest
}

// offsetsOf returns all that a log's drifts may add to the low half of a running hash, or nil if that is unknown or too much.
func offsetsOf(ledger *lookup.Ledger) map[uint64]bool {
	if ledger == nil {
		return nil
	}
	offsets := map[uint64]bool{0: true}
	for _, drift := range ledger.Drifts {
		for _, sum := range slices.Collect(maps.Keys(offsets)) {
			offsets[sum+drift.Added] = true
			if drift.Kind == history.Event && drift.Pos < ledger.Checked { // a check shows only what no event has
				offsets[sum-drift.Added] = true
			}
		}
		if len(offsets) > mostOffsets {
			return nil
		}
	}
	return offsets
}
