package examine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/timeline"
	"example.com/splitpoint/internal/wait"
)

// doubt is a key that the sides held unequal when a window first touched it.
// Unless a known split did that, the cause lies back where it was last touched.
// Remembering that for every key would cost memory in every room, for a rare
// event, so it is looked up when needed.
type doubt struct {
	key    string
	mask   Mask
	values [2][]byte
	trails [2]trail

	finding *Finding
	second  bool // the key was damaged already
}

// trail is one side's walk back through a key's touches.
type trail struct {
	w     *window
	side  int
	touch int32

	pos   history.Pos // of the earliest touch so far
	found []byte      // the value before it
	drift *Finding    // the finding, should that be where it drifted
	end   trailEnd
	known bool // an untouched one: the life is known to have begun so
}

type trailEnd uint8

const (
	unbroken trailEnd = iota // an event left what the next one found
	broken
	untouched // the life began with the key as it was found
)

// raise files a doubt under a finding whose kind and place Resolve settles.
func (l *Ledger) raise(d *doubt) error {
	for side := range d.trails {
		t := &d.trails[side]
		var err error
		if t.drift, err = t.w.driftAt(side, t.touch); err != nil {
			return err
		}
		t.w, t.found, d.values[side] = nil, bytes.Clone(t.found), bytes.Clone(d.values[side])
	}
	f := *d.trails[0].drift
	f.Kind, d.finding, d.second = Unexplained, &f, l.owned(d.key) != 0
	if f.Rank.Compare(d.trails[1].drift.Rank) > 0 {
		f.Rank = d.trails[1].drift.Rank
	}
	l.Add(&f)
	l.wound(&f, d.key, cmp.Or(d.mask&^l.owned(d.key), d.mask))
	d.key, l.doubts = f.Keys[0], append(l.doubts, d)
	return nil
}

// Urgent reports whether a doubt may turn out to be part of another finding.
// The rest can wait until their own, Unexplained for now, are looked at: tracing
// a key that was never touched before reads the whole history again.
func (l *Ledger) Urgent() bool {
	return !l.doubtsStandAlone() && slices.ContainsFunc(l.doubts, func(d *doubt) bool { return !d.second })
}

func (l *Ledger) doubtsStandAlone() bool {
	lives := l.stretch.Lives
	return len(l.skewed) == 0 && lives[0].Start == timeline.Born && lives[1].Start == timeline.Born
}

// ResolveThrough is Resolve for the doubts that rank no later than a position, and
// that may last if only those are wanted. It reports whether there were any.
func (l *Ledger) ResolveThrough(through history.Pos, lasting bool) (bool, error) {
	wanted := func(d *doubt) bool {
		return d.finding.Rank.Pos <= through && (!lasting || !d.finding.Healed() || !l.doubtsStandAlone())
	}
	// Those on damaged keys nearly all come to nothing, so the next would be wanted in its turn, and scan again.
	seconds := slices.ContainsFunc(l.doubts, func(d *doubt) bool { return d.second && wanted(d) })
	var due, later []*doubt
	for _, d := range l.doubts {
		if wanted(d) || seconds && d.second {
			due = append(due, d)
		} else {
			later = append(later, d)
		}
	}
	l.doubts = due
	err := l.Resolve()
	l.doubts = later
	return len(due) > 0, err
}

// Resolve settles the doubts raised so far, with backward scans that serve them all at once.
func (l *Ledger) Resolve() error {
	if len(l.doubts) == 0 {
		return nil
	}
	// A side that found the key absent most likely never touched it, which is the
	// dearest thing to prove, and needless once the other side's trail has broken.
	for _, absent := range []bool{false, true} {
		var due [2][]*doubt
		for _, d := range l.doubts {
			for side, t := range d.trails {
				if len(t.found) == 0 == absent && d.trails[1-side].end != broken {
					due[side] = append(due[side], d)
				}
			}
		}
		if err := bothSides(func(side int) error { return l.trace(side, due[side]) }); err != nil {
			return err
		}
	}
	begin := wait.Once(func() (beginning, error) {
		place, opening, err := l.stretch.Begin()
		return beginning{place.Even, opening}, err
	})
	for _, d := range l.doubts {
		if err := l.clearRestore(d, begin); err != nil {
			return err
		}
		l.settleByCheck(d)
		if err := l.clearBothRestores(d, begin); err != nil {
			return err
		}
		f := d.finding
		switch {
		case d.trails[0].end == broken || d.trails[1].end == broken:
			if err := l.blameTrails(d); err != nil {
				return err
			}
		case d.second:
			l.dismiss(f) // the known damage changed where it couldn't be seen
		case d.trails[0].end == untouched || d.trails[1].end == untouched:
			if err := l.open(f.Clock); err != nil {
				return err
			}
			var share history.StateHash
			if l.opening.Residue() != share {
				share = share.Replace(d.key, d.values[0], d.values[1])
			}
			l.opening.Rank = slices.MinFunc([]Rank{l.opening.Rank, f.Rank}, Rank.Compare) // it precedes each event that shows it
			l.fold(f, l.opening, share)
		}
	}
	l.doubts = nil
	return nil
}

// blameTrails makes a doubt's finding the drift of a broken trail, and adds another if both are.
func (l *Ledger) blameTrails(d *doubt) error {
	f := d.finding
	var drifts []*Finding
	for _, t := range d.trails {
		if t.end != broken {
			continue
		}
		if err := t.relabel(l.stretch.Lives[t.side]); err != nil {
			return err
		}
		t.drift.Keys, t.drift.Damage, t.drift.HealedBy = slices.Clone(f.Keys), slices.Clone(f.Damage), f.HealedBy
		drifts = append(drifts, t.drift)
	}
	*f = *drifts[0]
	if len(drifts) > 1 {
		l.Add(drifts[1])
		l.ownAll(drifts[1])
		for _, drift := range []*Finding{f, drifts[1]} { // what is left may be the other's alone
			if open := drift.openDamage(d.key); open != nil && open.Mask&drift.changed() == 0 && len(l.keys[d.key].owners) > 1 {
				l.erase(drift, d.key, drift.ID)
			}
		}
		if err := l.merge(drifts[1]); err != nil {
			return err
		}
	}
	return l.merge(f)
}

// settleByCheck breaks a trail that runs back to a life's start, if a later check shows that drift's trace on its side.
func (l *Ledger) settleByCheck(d *doubt) {
	for _, check := range l.skewed {
		t, other := &d.trails[check.Side], d.values[1-check.Side]
		if check.Kind == Drift && t.end == untouched && check.At[check.Side] > t.pos && check.Skew == (history.StateHash{}).Replace(d.key, other, t.found) {
			t.breakAt(l.stretch.Lives[check.Side].Base, d.key, other)
		}
	}
}

// open makes sure that there is a finding for what the sides differed in from the start.
func (l *Ledger) open(clock Clock) error {
	if l.opening != nil {
		return nil
	}
	opening, err := l.stretch.newOpening()
	if err == nil {
		opening.Clock, opening.Veiled = clock, true // Begin couldn't tell, so there may be other keys
		l.Add(opening)
	}
	return err
}

// dismiss voids a finding, and leaves its keys to their other owners.
func (l *Ledger) dismiss(f *Finding) {
	for _, d := range f.Damage {
		if w := l.keys[d.Key]; d.Until == Never && len(w.owners) > 1 {
			w.owners = slices.DeleteFunc(w.owners, func(other *Finding) bool { return other == f })
			heir := w.owners[len(w.owners)-1]
			kept := heir.openDamage(d.Key)
			kept.Left, kept.LeftAt = w.left, w.leftAt
			l.changed(heir)
		}
	}
	f.Standing = Void
}

// beginning is what Begin found.
type beginning struct {
	even    bool
	opening *Finding
}

// clearRestore turns a trail that runs back to a restore into a drift since then, if the other
// side's trail is sound and other keys account for all that the restore's hash was wrong by.
func (l *Ledger) clearRestore(d *doubt, begin func() (beginning, error)) error {
	for side, life := range l.stretch.Lives {
		t, other := &d.trails[side], &d.trails[1-side]
		if t.end != untouched || life.Start != timeline.Restored || d.second || other.end != unbroken && (!other.known || t.known) {
			continue
		}
		b, err := begin()
		if err != nil {
			return err
		}
		// An opening that the ledger wasn't given has healed.
		accounted := b.opening != nil && !slices.Contains(b.opening.Keys, d.key) && !b.opening.Veiled && (l.opening == nil || l.opening.Complete())
		if b.even || accounted {
			t.breakAt(life.Base, d.key, d.values[1-side])
		}
	}
	return nil
}

// clearBothRestores breaks one of two trails that run back to snapshots with the same hash, which
// can't have differed. If neither's values are known, it is that of the likelier side to be wrong.
func (l *Ledger) clearBothRestores(d *doubt, begin func() (beginning, error)) error {
	if d.second || d.trails[0].end != untouched || d.trails[1].end != untouched || l.stretch.afterExpiry() || l.stretch.afterGap() {
		return nil
	}
	if b, err := begin(); !b.even {
		return err
	}
	suspect, err := l.stretch.newOpening()
	if err == nil {
		d.trails[suspect.Side].breakAt(l.stretch.Lives[suspect.Side].Base, d.key, d.values[1-suspect.Side])
	}
	return err
}

func (l *Ledger) trace(side int, doubts []*doubt) error {
	life := l.stretch.Lives[side]
	waiting := slices.SortedFunc(slices.Values(doubts), func(x, y *doubt) int {
		return cmp.Compare(y.trails[side].pos, x.trails[side].pos)
	})
	active := map[string][]*doubt{}
	sought := func() (keys []string, floor history.Pos) {
		if len(waiting) > 0 {
			floor = waiting[0].trails[side].pos
		}
		return slices.Collect(maps.Keys(active)), floor
	}
	for len(waiting) > 0 {
		for e, err := range life.Log.BackwardFor(life.Base+1, waiting[0].trails[side].pos, sought) {
			if err != nil {
				return err
			}
			for i := range e.Changes {
				if key := e.Changes[i].Key; active[key] != nil {
					if active[key] = slices.DeleteFunc(active[key], func(d *doubt) bool { return d.trails[side].follow(e, &e.Changes[i]) }); len(active[key]) == 0 {
						delete(active, key)
					}
				}
			}
			for ; len(waiting) > 0 && waiting[0].trails[side].pos >= e.Pos; waiting = waiting[1:] {
				active[waiting[0].key] = append(active[waiting[0].key], waiting[0])
			}
			if len(active) == 0 {
				break
			}
		}
	}
	if len(active) == 0 {
		return nil
	}
	base, err := l.stretch.Replayer.StateThrough(life, life.Base)
	if err != nil {
		return err
	}
	for key, doubts := range active {
		for _, d := range doubts {
			t := &d.trails[side]
			if left, known := base.Value(key); known && !bytes.Equal(left, t.found) {
				t.breakAt(life.Base, key, left)
			} else if life.Start != timeline.Born {
				t.end, t.known = untouched, known
			}
		}
	}
	return nil
}

// follow takes the key's previous touch, and reports whether the trail ends
// there. It goes on past one that changed nothing, such as a check or a harmless
// repeat, which the other side has no record to compare with.
func (t *trail) follow(e *timeline.Entry, c *history.Change) bool {
	if !bytes.Equal(c.After, t.found) {
		if e.Kind != history.Event {
			return false // as in a window, a drift dates from the last event
		}
		t.breakAt(e.Pos, c.Key, c.After)
		return true
	}
	if e.Kind == history.Event && !bytes.Equal(c.Before, c.After) {
		return true
	}
	t.pos = e.Pos
	return false
}

func (t *trail) breakAt(since history.Pos, key string, left []byte) {
	t.end, t.drift.Since, t.drift.At[t.side] = broken, since, t.pos
	t.drift.Witness = []Witness{{Key: key, Value: bytes.Clone(left)}, {Key: key, Value: t.found}}
}

// relabel names the event that a trail broke at, which may come before the one that it set out from.
func (t *trail) relabel(life *timeline.Life) error {
	e, err := life.Log.At(t.pos)
	if err != nil || e.Kind != history.Event || e.ID == t.drift.ID {
		return err
	}
	f := t.drift
	if f.ID, f.After, f.At[1-t.side] = e.ID, (history.ID{}), 0; repeated(e) {
		f.After, err = lastNewBefore(life, e.Pos)
	}
	f.ID.Origin, f.After.Origin = strings.Clone(f.ID.Origin), strings.Clone(f.After.Origin)
	return err
}

// merge folds a key's drift into the whole-state check that had already caught it.
func (l *Ledger) merge(f *Finding) error {
	if f.Kind != Drift || f.Skew != (history.StateHash{}) {
		return nil
	}
	for _, check := range slices.Backward(l.skewed) {
		at, share := check.At[f.Side], f.Share()
		if check.Kind != Drift || check.Side != f.Side || at < f.Since || at > f.At[f.Side] {
			continue
		}
		if slices.ContainsFunc(check.Witness, func(w Witness) bool { return w.Key == f.Keys[0] }) {
			if again, err := l.driftedAgain(f, at); again || err != nil {
				// No event finds the check's own drift now, so it lasts as long as the new one in its fields.
				i := slices.IndexFunc(check.Damage, func(d Damage) bool { return d.Key == f.Keys[0] })
				if open := f.openDamage(f.Keys[0]); i >= 0 && open != nil && open.Mask&check.Damage[i].Ever != 0 {
					l.wound(check, open.Key, open.Mask&check.Damage[i].Ever)
				}
				return err
			}
			share = history.StateHash{} // the check listed its state, and has counted this key
		} else if slices.ContainsFunc(check.Damage, func(d Damage) bool { return d.Key == f.Keys[0] && d.Share == share }) {
			share = history.StateHash{} // the window before has found it too
		} else if share != check.Residue() {
			continue // it may have drifted after the check
		}
		check.Since = max(check.Since, f.Since)
		l.fold(f, check, share)
		return nil
	}
	return nil
}

// driftedAgain reports whether a drift found another value than a check had
// listed for its key. If so it is a new one, which dates from the check.
func (l *Ledger) driftedAgain(f *Finding, check history.Pos) (bool, error) {
	e, err := l.stretch.Lives[f.Side].Log.At(check)
	if err != nil {
		return false, err
	}
	var listed []byte
	if c := e.Change(f.Keys[0]); c != nil {
		listed = c.After
	}
	if bytes.Equal(listed, f.Witness[1].Value) {
		return false, nil
	}
	f.Since, f.Witness[0].Value = check, bytes.Clone(listed)
	return true, nil
}

// fold hands one finding's damage to another, of which it is a part.
func (l *Ledger) fold(part, whole *Finding, share history.StateHash) {
	if !slices.Contains(whole.Keys, part.Keys[0]) && len(whole.Keys) < maxNamedKeys {
		whole.Keys = append(whole.Keys, part.Keys[0])
		slices.Sort(whole.Keys)
	}
	for _, d := range part.Damage {
		d.Share, share = share, history.StateHash{}
		if d.Until == Never {
			w := l.keys[d.Key]
			w.owners = slices.DeleteFunc(w.owners, func(f *Finding) bool { return f == part })
			if open := whole.openDamage(d.Key); open != nil {
				open.Mask, open.Ever, open.Share = open.Mask|d.Mask, open.Ever|d.Ever, open.Share.Add(d.Share)
				continue
			}
			w.owners = append(w.owners, whole)
		} else {
			whole.HealedBy = part.HealedBy
		}
		whole.Damage = append(whole.Damage, d)
	}
	part.Standing, part.Damage = Void, nil
	l.changed(whole)
}
