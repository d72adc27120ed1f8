package verdict

import (
	"fmt"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A search gives up after so much reading.
const (
	firstRecords    = 1 << 12 // of a life, in search of a sign that it began late
	ancestorLookups = 1 << 10 // events, in search of an ancestor that the lineage has applied
)

// startSearch looks for what the records prove about the start of a lineage with no opening restore.
type startSearch struct {
	*findings
	root, life *lineage.Life // where the lineage begins, and where it shows a split, or the last restart of that

	captured *history.Cut         // events of the lineage's whose descendants it can't have had before its log began
	early    *history.Cut         // the events within a hole's grace of the first record, by the log's own clock
	follows  map[history.Dot]bool // the answers of followsStart so far
	limit    string               // that the search has run into
}

// searchStart returns a search for the lineage of a place, or nil if a restore says which events that began with.
func (f *findings) searchStart(at history.Place) *startSearch {
	root := f.unstarted(at)
	if root == nil {
		return nil
	}
	life := f.extent.At(at)
	for life.Restart() != nil {
		life = life.Restart()
	}
	return &startSearch{findings: f, root: root, life: life}
}

func (s *startSearch) refuseFor(id history.ID) *refusal {
	return s.refuse("replica %q may have applied event %s before its log began", s.root.Begins.Replica, id)
}

func (s *startSearch) refuse(format string, args ...any) *refusal {
	r := earlier(format, args...)
	r.detail += s.limit + ": an opening restore settles it, with the cut of all that the replica had"
	return r
}

// A startProof reports whether the records show that a split isn't the work of events from before the log.
type startProof func(*finding) (bool, error)

func provesAny(found *finding, proofs ...startProof) (bool, error) {
	for _, proves := range proofs {
		if proved, err := proves(found); proved || err != nil {
			return proved, err
		}
	}
	return false, nil
}

// restoreLackedIt reports whether a skip shows after a restore whose cut lacks the event.
func (s *startSearch) restoreLackedIt(skip *finding) (bool, error) {
	life := s.extent.At(skip.Shown())
	if !life.Restored() {
		return false, nil
	}
	first, err := life.First()
	return err == nil && !first.Cut.Has(s.origins.Dot(skip.ID)), err
}

// cameLater reports whether no record hints at a late start, and a skipped event descends from one that the lineage has a record of.
// That leaves only an event which came before the log, and ahead of its ancestor.
func (s *startSearch) cameLater(skip *finding) (bool, error) {
	event, err := s.retained(skip.At[1-skip.Side])
	if event == nil || event.Kind != history.Event {
		return false, err
	}
	if hinted, err := s.hintsAtLateStart(skip); hinted || err != nil {
		return false, err
	}
	opening, err := s.readOpening()
	if err != nil {
		return false, err
	}
	last, err := s.extent.At(skip.Shown()).Last()
	if err != nil {
		return false, err
	}
	s.captured, s.early, s.follows = last.Cut.Without(opening.mayBeRepeats()), nil, nil
	return s.descends(event)
}

// hintsAtLateStart reports whether some record doesn't fit a lineage that began empty.
func (s *startSearch) hintsAtLateStart(skip *finding) (bool, error) {
	if held, err := s.roomHadAState(firstRecords); held || err != nil {
		return held, err
	}
	for _, found := range s.all { // a value that no earlier event could have left is a drift, and no hint
		if !s.goesBackToTheStart(found, nil) {
			continue
		}
		if doubt, err := s.beganEmpty(found); doubt != nil || err != nil {
			return true, err
		}
	}
	if check, fits, err := s.firstHash(); err != nil || check != nil && !fits {
		return true, err
	}
	if marked, err := s.beganWith(skip.Keys, skip.At[1-skip.Side]); marked || err != nil {
		return marked, err
	}
	return s.opensAfterAnUnprovedSkip()
}

// opensAfterAnUnprovedSkip reports whether some log's first record follows an event that it lacks, and no value shows
// that the replica lacked it. Capture may then have begun in a running room, on the other replicas too.
func (s *startSearch) opensAfterAnUnprovedSkip() (bool, error) {
	for _, found := range s.all {
		if found.Kind != judge.Skip {
			continue
		}
		root := s.unstarted(found.Shown())
		if root == nil || found.Shown() != root.Place(root.FirstRecord()) {
			continue
		}
		proofs := []startProof{s.valuesShowTheLack}
		if root != s.root {
			other := s.searchStart(found.Shown())
			proofs = []startProof{other.valuesShowTheLack, other.hashShowsEmptyStart}
		}
		if proved, err := provesAny(found, proofs...); !proved || err != nil {
			return true, err
		}
	}
	return false, nil
}

// beganWith reports whether the root's first records find a value in one of some keys, which another record's lineage didn't begin with.
func (s *startSearch) beganWith(keys []string, other history.Place) (bool, error) {
	own, err := s.firstUses(s.root, keys)
	if err != nil {
		return false, err
	}
	var theirs map[string]*timeline.Entry
	if root := s.unstarted(other); root != nil && root != s.root {
		if theirs, err = s.firstUses(root, keys); err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(keys, func(key string) bool {
		value := hashFound(own[key], key)
		if value != 0 && own[key].Whole() && theirs[key] == nil { // even an empty whole state has a hash
			return s.root.Attached
		}
		return value != 0 && value != hashFound(theirs[key], key)
	}), nil
}

// hashFound returns the hash of what a record finds in a key. It is zero for an absent key, and for no record.
func hashFound(e *timeline.Entry, key string) uint64 {
	if e == nil {
		return 0
	}
	return lineage.Hash(key, valueIn(e, key, e.Kind == history.Event))
}

// valuesShowTheLack reports whether the lineage gives a key that a skipped event changes, and had nothing unexplained in it.
// The event would have left its mark there, had it come before the log began.
func (s *startSearch) valuesShowTheLack(skip *finding) (bool, error) {
	if s.capturedLate() { // the judge holds no first value against a late log's
		return false, nil
	}
	alike := skip.At[1-skip.Side] // a value that both began with isn't the event's, unless it came again to the other
	if event, err := s.retained(alike); event == nil {
		return false, err
	} else if event.Whole() && s.extent.At(alike).Root().Blind() { // no record says which hash the empty state has
		return false, nil
	} else if !event.Changed() || s.capturedLate() {
		alike = history.Place{}
	}
	if marked, err := s.beganWith(skip.Keys, alike); marked || err != nil {
		return false, err
	}
	for _, key := range skip.Keys {
		erased, err := s.mayBeErased(skip, key)
		if err != nil {
			return false, err
		} else if erased || s.differedFromTheStart([]string{key}) {
			continue
		}
		if given, err := s.gives(key, skip.Shown()); given || err != nil {
			return given, err
		}
	}
	return false, nil
}

// gives reports whether a state that surely goes back to the root has a record of a key, before a place or after it.
func (s *startSearch) gives(key string, through history.Place) (bool, error) {
	places := []history.Place{through}
	for _, e := range s.extent.ends {
		if e.life.Through(e.pos, through) {
			places = append(places, e.place())
		}
	}
	for _, at := range places {
		left, err := s.extent.Left(key, at)
		if err != nil {
			return false, err
		} else if left.At.Pos == 0 {
			continue
		}
		if sure, err := surelyFromRoot(s.extent.At(left.At)); sure || err != nil {
			return sure, err
		}
	}
	return false, nil
}

// surelyFromRoot reports whether each restore in a life's lineage is a restart, or names its source.
// Any other is linked by a running hash, which fits only if the root began empty.
func surelyFromRoot(life *lineage.Life) (bool, error) {
	for ; life.Source != nil; life = life.Source {
		if unnamed, err := life.SourceUnnamed(); err != nil || unnamed && life.Log != life.Source.Log {
			return false, err
		}
	}
	return true, nil
}

// mayBeErased reports whether a skip that has healed may have been no more than a key's absence: an event that the lineage lacks removes the key.
func (s *startSearch) mayBeErased(skip *finding, key string) (bool, error) {
	if !s.healed(skip) {
		return false, nil
	}
	for _, other := range s.all {
		if other.Kind != judge.Skip || !slices.Contains(other.Keys, key) || s.unstarted(other.Shown()) != s.root {
			continue
		}
		event, err := s.retained(other.At[1-other.Side])
		if event == nil || len(lineage.After(event, key)) == 0 {
			return true, err
		}
	}
	return false, nil
}

// differedFromTheStart reports whether the lineage may have begun with something that no record explains, in some keys.
func (s *startSearch) differedFromTheStart(keys []string) bool {
	return slices.ContainsFunc(s.all, func(found *finding) bool { return s.goesBackToTheStart(found, keys) })
}

// goesBackToTheStart is differedFromTheStart for one finding. Given no keys, it takes any.
func (s *startSearch) goesBackToTheStart(found *finding, keys []string) bool {
	shows := func(seen sighting, side int) bool {
		if len(keys) > 0 && !overlap(seen.Keys, keys) {
			return false
		} else if seen.Kind == judge.Earlier {
			return s.root.Attached && s.unstarted(seen.incident.Sides[side]) == s.root
		}
		return s.unstarted(seen.At[side]) == s.root && driftsFromTheStart(seen.Split, side, s.root)
	}
	return slices.ContainsFunc(found.sightings, func(seen sighting) bool { return shows(seen, 0) || shows(seen, 1) })
}

func overlap(keys, others []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(others, key) })
}

// hashShowsEmptyStart reports whether the first hash of the root's state, in a check or a snapshot,
// is the one that its records lead to from the empty state.
func (s *startSearch) hashShowsEmptyStart(*finding) (bool, error) {
	if s.root.Start != timeline.Born {
		return false, nil
	}
	if check, fits, err := s.firstHash(); fits || err != nil {
		return fits, err
	} else if check != nil {
		return s.driftsExplain(check)
	}
	for _, copied := range s.root.Copies {
		if sure, err := surelyFromRoot(copied); err != nil {
			return false, err
		} else if !sure {
			continue
		}
		restore, err := s.extent.Entry(copied.Begins)
		if err != nil {
			return false, err
		}
		if fits, err := s.runningHashIs(restore, copied.From.Pos); fits || err != nil {
			return fits, err
		}
	}
	return false, nil
}

// driftsExplain reports whether a check misses the running hash by just the drifts that the root's own records show, each between two uses of a key.
func (s *startSearch) driftsExplain(check *timeline.Entry) (bool, error) {
	running, err := s.root.Log.ProgressAt(check.Pos - 1)
	if err != nil {
		return false, err
	}
	unexplained, state := check.Extra.State.Lo-running.State.Lo, lineage.State{Values: map[string]uint64{}}
	for e, err := range s.root.Log.Scan(1, s.root.End) {
		if err != nil || e.Kind != history.Event && e.Pos > check.Pos {
			return false, err
		}
		state.Take(e, func(_ string, left, found uint64) { unexplained -= found - left })
		if unexplained == 0 {
			return true, nil
		}
	}
	return false, nil
}

// roomHadAState reports whether some log's records, through a position, show a state from before them. Then any log with no opening restore may have had one.
func (f *findings) roomHadAState(through history.Pos) (bool, error) {
	for _, life := range f.extent.Lives {
		if life.Source != nil && life.From.Pos > 0 { // its state has a record
			continue
		}
		if held, err := f.showsAState(life, through); held || err != nil {
			return held, err
		}
	}
	return false, nil
}

func (f *findings) showsAState(root *lineage.Life, through history.Pos) (bool, error) {
	switch {
	case root.Attached:
		return true, nil
	case root.Start == timeline.Born:
		return f.findsAValue(root, min(root.End, through))
	case root.Start != timeline.Restored || root.Base > 1 && root.Restored():
		return false, nil
	}
	restore, err := f.extent.Entry(root.Begins)
	return err == nil && (root.Restored() || restore.Extra.State != history.StateHash{}), err
}

func (s *startSearch) runningHashIs(stated *timeline.Entry, pos history.Pos) (bool, error) {
	running, err := s.root.Log.ProgressAt(pos)
	return err == nil && !stated.Whole() && running.State == stated.Extra.State, err
}

// absentElsewhere reports whether another log's record of an event finds a key absent. One past a page's state doesn't count.
func (f *findings) absentElsewhere(own *timeline.Entry, key string) (bool, error) {
	for other, err := range f.recordsOf(own.Dot) {
		if err != nil {
			return false, err
		}
		pastThePage := slices.ContainsFunc(f.States, func(state history.Place) bool { return state.Replica == other.Log.Replica && state.Pos < other.Pos })
		if !pastThePage && other.Change(key) != nil && hashFound(other, key) == 0 {
			return true, nil
		}
	}
	return false, nil
}

// opening is what a root's first records show.
type opening struct {
	early *history.Cut      // the events within a hole's grace of the first record, by the log's own clock
	idle  []*timeline.Entry // the records that changed nothing in a key that the log began with, as a redelivery does
	again []*timeline.Entry // those that changed such a key, and follow no record of the log, as a duplicate of an earlier event does
}

// mayBeRepeats returns the idle records' events. They may be from before the log, and so may their descendants.
func (o opening) mayBeRepeats() *history.Cut {
	events := history.NewCut(o.early.Origins())
	for _, e := range o.idle {
		events.Add(e.Dot)
	}
	return events
}

func (s *startSearch) readOpening() (opening, error) {
	o, applied, beganWith := opening{early: history.NewCut(s.origins)}, history.NewCut(s.origins), map[string]bool{}
	records, err := s.root.Log.Range(s.root.FirstRecord(), min(s.root.End, s.root.Base+firstRecords))
	for _, e := range records {
		inherited := false
		for _, c := range e.Changes {
			if _, used := beganWith[c.Key]; !used {
				beganWith[c.Key] = hashFound(e, c.Key) != 0
			}
			inherited = inherited || beganWith[c.Key]
		}
		if e.Kind != history.Event || !applied.Add(e.Dot) {
			continue
		}
		if timeOf(e).Sub(timeOf(records[0])) < holeGrace {
			o.early.Add(e.Dot)
		}
		if inherited && !e.Changed() {
			o.idle = append(o.idle, e)
		} else if inherited && !slices.ContainsFunc(parentsOf(e), applied.Has) {
			o.again = append(o.again, e)
		}
	}
	return o, err
}

// captureAfterOpening takes for captured all that the life applies but its early events.
func (s *startSearch) captureAfterOpening() (opening, error) {
	o, err := s.readOpening()
	if err != nil {
		return o, err
	}
	last, err := s.life.Last()
	if err == nil {
		s.captured, s.early, s.follows = last.Cut.Without(o.early), o.early, nil
	}
	return o, err
}

// parentsOf lists an event's parents, with its origin's previous event.
func parentsOf(e *timeline.Entry) []history.Dot {
	if e.Dot.Seq == 1 {
		return e.ParentDots
	}
	return append(slices.Clone(e.ParentDots), history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1})
}

// followsStart reports whether an event descends from a captured one.
func (s *startSearch) followsStart(dot history.Dot) (bool, error) {
	if s.early != nil && s.early.Has(dot) { // its ancestors are no later, and may be thousands
		return false, nil
	}
	if dot.Seq > 1 && s.captured.Has(history.Dot{Origin: dot.Origin, Seq: dot.Seq - 1}) { // that is a parent, and needs no lookup
		return true, nil
	}
	if follows, known := s.follows[dot]; known {
		return follows, nil
	} else if s.follows == nil {
		s.follows = map[history.Dot]bool{}
	} else if len(s.follows) == ancestorLookups {
		s.limit = fmt.Sprintf(", as far as the %d ancestors that are looked up show", ancestorLookups)
		return false, nil
	}
	s.follows[dot] = false // so that parents which name each other can't hold it up
	event, err := s.recordOf(dot)
	if event == nil {
		return false, err
	}
	follows, err := s.descends(event)
	s.follows[dot] = follows
	return follows, err
}

// descends is followsStart for an event whose record is at hand.
func (s *startSearch) descends(event *timeline.Entry) (bool, error) {
	if s.captured.Size() == 0 {
		return false, nil
	}
	parents := parentsOf(event)
	ancestors := history.NewCut(s.origins) // an origin's earlier events are ancestors too, which saves walking through them
	for _, parent := range parents {
		ancestors.AddThrough(parent)
	}
	if ancestors.Intersect(s.captured).Size() > 0 {
		return true, nil
	}
	for _, parent := range parents {
		if follows, err := s.followsStart(parent); follows || err != nil {
			return follows, err
		}
	}
	return false, nil
}

// recordOf returns some lineage's record of an event, or nil.
func (s *startSearch) recordOf(dot history.Dot) (*timeline.Entry, error) {
	for record, err := range s.recordsOf(dot) {
		return record, err
	}
	return nil, nil
}

// recordsOf yields each compared lineage's record of an event, if it has one that is retained.
func (f *findings) recordsOf(dot history.Dot) iter.Seq2[*timeline.Entry, error] {
	return func(yield func(*timeline.Entry, error) bool) {
		for _, e := range f.extent.ends {
			record, err := f.recordIn(e.life, dot)
			if (record != nil || err != nil) && !yield(record, err) {
				return
			}
		}
	}
}

func (f *findings) recordIn(life *lineage.Life, dot history.Dot) (*timeline.Entry, error) {
	last, err := life.Last()
	if err != nil || !last.Cut.Has(dot) {
		return nil, err
	}
	at, err := locate(life, f.origins.ID(dot), life.Base)
	if err != nil || at.Pos == 0 {
		return nil, err
	}
	return f.retained(at)
}
