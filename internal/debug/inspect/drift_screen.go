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

// seekByIndex does the work of the search for some hashes, and reports whether the indexes were enough for that.
func (d *driftSearch) seekByIndex(hashes []*wanted) bool {
	cleared := make([]bool, len(d.logs))
	ties := make([][]tie, len(d.logs))
	var group sync.WaitGroup
	for i, log := range d.logs {
		sought := slices.DeleteFunc(slices.Clone(hashes), func(w *wanted) bool { return !w.mayBeOn(log.Replica) })
		if len(sought) == 0 {
			cleared[i] = true
		} else if d.logTellsAll(log, slices.ContainsFunc(sought, (*wanted).isUnfound)) {
			unbroken := d.isUnbroken(log)
			group.Go(func() { ties[i], cleared[i] = d.screen(log, sought, unbroken) })
		}
	}
	group.Wait()
	if slices.Contains(cleared, false) {
		return false
	}
	for _, t := range slices.Concat(ties...) {
		t.hash.note(t.place)
	}
	return true
}

// tie is a nearer place that no drift precedes, in a log where a hash was found. Records with one time make for those.
type tie struct {
	hash  *wanted
	place sighting
}

// isUnbroken reports whether a log is one life, from the empty state on.
func (d *driftSearch) isUnbroken(log *timeline.Log) bool {
	lives := d.forest.Of(log.Replica)
	if len(lives) != 1 || lives[0].Start != timeline.Born {
		return false
	}
	return d.forest.ProbeStart(lives[0]) == nil && d.forest.Beginning(lives[0].Begins).Complete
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

// screen reports whether a log's index proves that some hashes have no place there that counts, but for some ties.
func (d *driftSearch) screen(log *timeline.Log, sought []*wanted, unbroken bool) (ties []tie, cleared bool) {
	index := d.guide.Index(log)
	ledger := index.Ledger()
	offsets := offsetsOf(ledger)
	if offsets == nil {
		return nil, false
	}
	keepsItsDrifts := unbroken && ledger.Checked == 0
	for _, w := range sought {
		doubtful, reach := false, d.reach(w)
		visit := func(e *timeline.Entry, at *position) error {
			offset := w.ours.Lo - at.state.Lo
			drifted := len(ledger.Drifts) > 0 && ledger.Drifts[0].Pos <= e.Pos
			switch {
			case d.distance(e.Time) > reach, !at.blind && !offsets[offset], !d.wouldCount(w, e):
			case at.blind:
				doubtful = true
			case !drifted && at.state == *w.ours && log.Replica == w.nearest[0].Replica:
				ties = append(ties, tie{w, d.sighting(w, e)})
			case !keepsItsDrifts || mayBeOffBy(offset, e.Pos, ledger.Drifts):
				doubtful = true
			}
			return nil
		}
		for _, part := range index.Narrow(d.queryFor(w, log, offsets)) {
			if walk(log, part.From, part.To, visit) != nil || doubtful {
				return nil, false
			}
		}
	}
	return ties, true
}

// queryFor asks for the places within a hash's reach whose running hash is off by one of some offsets.
func (s *search) queryFor(w *wanted, log *timeline.Log, offsets map[uint64]bool) lookup.Query {
	q := lookup.Query{From: log.Expired + 1, To: log.End}
	q.InTime = func(earliest, latest int64) bool {
		return s.distance(min(max(s.moment, earliest), latest)) <= s.reach(w)
	}
	for offset := range offsets {
		q.Terms = append(q.Terms, lookup.Term(w.ours.Lo-offset))
	}
	return q
}

// mayBeOffBy is for a log with no check or restore. Its running hash misses all the drifts so far, and perhaps some that show later.
func mayBeOffBy(offset uint64, pos history.Pos, drifts []lookup.Drift) bool {
	for ; len(drifts) > 0 && drifts[0].Pos <= pos; drifts = drifts[1:] {
		offset -= drifts[0].Added
	}
	return offsetsOf(&lookup.Ledger{Drifts: drifts})[offset]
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
