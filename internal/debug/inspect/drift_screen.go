package inspect

import (
	"math"
	"slices"
	"sync"

	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
)

// The search past drifts reads whole lineages, and nearly always finds nothing. Each place that it can find has a running
// hash that differs from the wanted one by some sum of the lineage's drifts. A log's index lists those drifts, and
// says where such hashes may lie. If each place there is proved, or wouldn't change the pair, the search is needless.

// seekByIndex does the work of seekPastDrifts, and reports whether the indexes were enough for that.
func (d *driftSearch) seekByIndex(all bool) bool {
	hashes := d.stateHashes(all)
	cleared := make([]bool, len(d.logs))
	found := make([][]provedPlace, len(d.logs))
	var group sync.WaitGroup
	for i, log := range d.logs {
		sought := slices.DeleteFunc(slices.Clone(hashes), func(w *wanted) bool { return !w.mayBeOn(log.Replica) })
		if len(sought) == 0 {
			cleared[i] = true
		} else if d.logTellsAll(log, slices.ContainsFunc(sought, (*wanted).isUnfound)) {
			unbroken := d.isUnbroken(log)
			group.Go(func() { found[i], cleared[i] = d.screen(log, sought, unbroken) })
		}
	}
	group.Wait()
	if slices.Contains(cleared, false) {
		return false
	}
	screened := map[*wanted]uint64{}
	for _, w := range hashes {
		screened[w] = d.reach(w)
	}
	for _, unshown := range []bool{false, true} { // as in the two readings of the search
		sought := d.stateHashes(all)
		for _, p := range slices.Concat(found...) {
			if (p.place.unshown.Pos != 0) == unshown && slices.Contains(sought, p.hash) {
				p.hash.note(p.place)
			}
		}
	}
	return !slices.ContainsFunc(hashes, func(w *wanted) bool { return d.reach(w) > screened[w] })
}

// provedPlace is one that the search would find.
type provedPlace struct {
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

// screen returns the places of some hashes in a log that count, and reports whether its index proves them to be all.
func (d *driftSearch) screen(log *timeline.Log, sought []*wanted, unbroken bool) (found []provedPlace, cleared bool) {
	sought = slices.DeleteFunc(sought, func(w *wanted) bool { return d.witnessesClear(log, w) })
	if len(sought) == 0 {
		return nil, true
	}
	index := d.guide.Index(log)
	ledger := index.Ledger(log.End)
	if ledger == nil {
		return nil, false
	}
	sums := &driftSums{log: log, Ledger: ledger, kept: unbroken && ledger.Checked == 0}
	for _, w := range sought {
		var offsets map[uint64]bool
		doubtful, reach := false, d.reach(w)
		visit := func(e *timeline.Entry, at *position) error {
			offset := w.ours.Sub(at.state)
			drifted := len(ledger.Drifts) > 0 && ledger.Drifts[0].Pos <= e.Pos
			switch {
			case d.distance(e.Time) > reach, !at.blind && !offsets[offset.Lo], !d.wouldCount(w, e):
			case at.blind:
				doubtful = true
			case !drifted && at.state == *w.ours && log.Replica == w.nearest[0].Replica: // records with one time make for those
				found = append(found, provedPlace{w, d.sighting(w, e)})
			case !sums.kept:
				doubtful = true
			case sums.between(e.Pos, e.Pos)[offset.Lo]:
				place, proved := sums.prove(d.sighting(w, e), offset)
				found, doubtful = append(found, provedPlace{w, place}), doubtful || !proved
			}
			return nil
		}
		parts, narrowed := sums.narrow(index, d.queryFor(w, log), w.ours.Lo)
		if !narrowed {
			return nil, false
		}
		for _, part := range parts {
			offsets = sums.between(part.From, part.To)
			if offsets == nil || walk(log, part.From, part.To, visit) != nil || doubtful {
				return nil, false
			}
		}
	}
	return found, true
}

// queryFor asks about the records within a hash's reach.
func (s *search) queryFor(w *wanted, log *timeline.Log) lookup.Query {
	return lookup.Query{From: log.Expired + 1, To: log.End, InTime: func(earliest, latest int64) bool {
		return s.distance(min(max(s.moment, earliest), latest)) <= s.reach(w)
	}}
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
