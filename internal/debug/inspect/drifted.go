package inspect

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A log's running hash adds up what its events changed, so it misses a drift, and stays
// off by that until the next check or restore. The replica's own hash of its state doesn't.

// trueHash follows a lineage, and corrects its running hash wherever a key is not found as it was left.
type trueHash struct {
	terms    map[string]term
	complete bool // a key that is not in terms is absent
	running  history.StateHash
	// Missed is what drifts have added since the last check or restore, and unsure what those have that may have come before it.
	missed, unsure   history.StateHash
	anchors          int // checks and restores so far
	records, checked int // so far, and up to the last that gave the state, or a hash that shows all earlier drifts
	sound            int // the same, up to the last that left no drift unaccounted for
	blind            bool
	late             bool // the running hash lacks the keys from before capture, so the first check shows no drift
	mayBeLate        bool // the lineage lacks some origin's first events, and may have had them before capture

	firsts firstValues
	// guessed is what drifts of keys that had no record yet may have added since the last check or restore, in each combination.
	guessed []history.StateHash
}

// firstValues has each key's terms as they were first found by the lineages that began at one
// hash, with no list of values. They all began with one value, so two terms show a drift.
type firstValues map[string][]history.StateHash

// meet takes in the lineage's first sight of a key. Any other first value may be the one that it drifted from.
func (h *trueHash) meet(key string, found history.StateHash) {
	if !slices.Contains(h.firsts[key], found) {
		h.firsts[key] = append(h.firsts[key], found)
	}
	earlier := h.guessed
	h.guessed = slices.Clip(earlier) // a branch shares it
	for _, other := range h.firsts[key] {
		if other == found || len(h.guessed) >= 1<<mostTogether {
			continue
		}
		h.guessed = append(h.guessed, found.Sub(other))
		for _, sum := range earlier {
			h.guessed = append(h.guessed, sum.Add(found.Sub(other)))
		}
	}
}

// term is a key's part of the state hash, and how many anchors and records had passed when one gave it.
type term struct {
	hash             history.StateHash
	anchors, records int
}

// take returns what the drifts that a record is the first to show have added to the state's hash,
// and how many records had passed before they can all have happened.
func (h *trueHash) take(e *timeline.Entry) (shown history.StateHash, after int) {
	// A hash may show several drifts as one, and an event that then finds one of them dates it before that check.
	h.records, after = h.records+1, h.sound
	if e.Kind == history.Check && !h.blind && !h.late {
		shown = e.Extra.State.Sub(h.running.Add(h.missed))
		if shown.Add(h.unsure) == (history.StateHash{}) { // the last check or restore had those drifts already
			shown = history.StateHash{}
		}
		if shown == (history.StateHash{}) && h.sound == h.checked {
			h.sound = h.records
		}
		after, h.checked = h.checked, h.records
	}
	h.late, h.mayBeLate = h.late && !anchors(e), h.mayBeLate && !anchors(e)
	if h.running = h.running.After(e.Record); e.Kind != history.Event {
		h.missed, h.unsure, h.blind, h.anchors = history.StateHash{}, history.StateHash{}, false, h.anchors+1
		h.guessed = nil
		if e.Extra.Listed {
			h.terms, h.complete, h.checked, h.sound = map[string]term{}, true, h.records, h.records
		}
	}
	for _, c := range e.Changes {
		left, known := h.terms[c.Key]
		if added := history.KeyHash(c.Key, c.Before).Sub(left.hash); e.Kind == history.Event && !e.Whole() && (known || h.complete) {
			if h.missed, shown = h.missed.Add(added), shown.Add(added); left.anchors < h.anchors {
				h.unsure = h.unsure.Add(added)
			}
			if added != (history.StateHash{}) {
				after = max(after, left.records)
			}
		}
		key := c.Key
		if !known {
			key = strings.Clone(key) // so that it holds on to no page of the log
			if h.firsts != nil && !h.complete && e.Kind == history.Event {
				h.meet(key, history.KeyHash(key, c.Before))
			}
		}
		h.terms[key] = term{history.KeyHash(c.Key, c.After), h.anchors, h.records}
	}
	return shown, after
}

func (h *trueHash) is(hash history.StateHash) bool {
	held := h.running.Add(h.missed)
	return hash == held || hash == held.Sub(h.unsure) || slices.Contains(h.guessed, hash.Sub(held))
}

// driftSearch looks for the state hashes that no running hash is.
type driftSearch struct {
	*search
	forest  *lineage.Forest
	unfound []*wanted
	drifts  []drift                           // that the first reading met, in its order
	sums    map[history.StateHash][][]drift   // those that a state may have held together, by what they add to its hash
	firsts  map[history.StateHash]firstValues // by the hash at which lineages began; nil unless they are compared
}

// drift is what a record was the first to show.
type drift struct {
	at    history.Place
	added history.StateHash
	after int // of its lineage's records
}

// mostSums bounds the sets of drifts that are tried, and mostTogether how many may be shown from a set's first to its last.
const mostSums, mostTogether = 1 << 18, 10

// addUp fills in the sums.
func (d *driftSearch) addUp() {
	together := max(min(bits.Len(uint(mostSums/len(d.drifts))), mostTogether), 1)
	d.sums = map[history.StateHash][][]drift{}
	var extend func(set []drift, sum history.StateHash, rest []drift)
	extend = func(set []drift, sum history.StateHash, rest []drift) {
		d.sums[sum] = append(d.sums[sum], set)
		for i, next := range rest {
			extend(append(slices.Clip(set), next), sum.Add(next.added), rest[i+1:])
		}
	}
	for i, first := range d.drifts {
		extend(d.drifts[i:i+1], first.added, d.drifts[i+1:min(i+together, len(d.drifts))])
		var sum history.StateHash // many that happened at once are shown in a row
		for n, next := range d.drifts[i:min(i+mostSums/len(d.drifts), len(d.drifts))] {
			if sum = sum.Add(next.added); n >= together {
				d.sums[sum] = append(d.sums[sum], d.drifts[i:i+n+1])
			}
		}
	}
	for _, w := range d.unfound {
		w.untried = len(d.drifts) > together
	}
}

// seekPastDrifts reads every lineage in which a state hash that wasn't found may lie. A state
// that had drifted before any record showed it takes a second reading, once the drifts are known.
// With all, it also seeks those that were found, since a drift may have brought an older hash back.
func (s *search) seekPastDrifts(all bool) error {
	if len(s.stateHashes(all)) == 0 {
		return nil
	}
	forest, err := lineage.Trace(s.room)
	if err != nil {
		return err
	}
	d := &driftSearch{search: s, forest: forest}
	if d.seekByIndex(all) {
		return nil
	}
	if !all {
		s.seekPastNearDrifts(longRunUp)
	}
	for reading := 0; reading == 0 || reading == 1 && len(d.drifts) > 0; reading++ {
		d.unfound = s.stateHashes(all)
		if len(d.unfound) == 0 {
			return nil
		} else if reading > 0 {
			d.addUp()
		}
		if err := d.read(); err != nil {
			return err
		}
	}
	return d.seekByFirstValues()
}

// stateHashes returns those that may be ours: all, or only the unfound.
func (s *search) stateHashes(all bool) []*wanted {
	return slices.DeleteFunc(slices.Clone(s.hashes[:]), func(w *wanted) bool { return w.ours == nil || !all && w.nearest[0].Pos != 0 })
}

// seekByFirstValues allows for a drift that came before a lineage's first record of its key, which only
// another lineage shows. One reading of them all gathers their first values, and a second has them all at hand.
func (d *driftSearch) seekByFirstValues() error {
	d.firsts = map[history.StateHash]firstValues{}
	for range 2 {
		d.unfound = d.stateHashes(false)
		if len(d.unfound) == 0 {
			return nil
		}
		if err := d.read(); err != nil || !d.firstValuesDiffer() {
			return err
		}
	}
	return nil
}

func (d *driftSearch) firstValuesDiffer() bool {
	for _, firsts := range d.firsts {
		for _, terms := range firsts {
			if len(terms) > 1 {
				return true
			}
		}
	}
	return false
}

func (d *driftSearch) read() error {
	for _, life := range d.forest.Lives {
		if d.firsts != nil || slices.ContainsFunc(d.unfound, func(w *wanted) bool { return d.looksOn(w, life.Log.Replica) }) {
			life.Need(life.End)
		}
	}
	for _, root := range d.forest.Lives {
		if root.Needed && root.Source == nil {
			first, err := root.First()
			if err = cmp.Or(err, d.forest.ProbeStart(root)); err != nil {
				return err
			}
			h := &trueHash{terms: map[string]term{}, complete: !root.Blind() && first.State == history.StateHash{}, running: first.State, blind: first.Blind}
			h.late = root.Attached || root.Start == timeline.AfterExpiry && first.Cut.HasHoles()
			if h.mayBeLate, err = d.mayHaveBegunLate(root); err != nil {
				return err
			}
			if d.firsts != nil && d.firsts[first.State] == nil {
				d.firsts[first.State] = firstValues{}
			}
			h.firsts = d.firsts[first.State]
			if err := d.follow(root, h); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayHaveBegunLate reports whether a root lacks an event that changed some key, and that may precede all its records.
func (d *driftSearch) mayHaveBegunLate(root *lineage.Life) (bool, error) {
	lacked, err := root.LackedFirsts()
	if err != nil || root.Start != timeline.Born {
		return false, err
	}
	keys, err := d.forest.KeysChangedBy(lacked, root)
	return len(keys) > 0, err
}

// look notes the hashes that a lineage has after a record, also by drifts that later records show.
func (d *driftSearch) look(e *timeline.Entry, h *trueHash) {
	at := history.Place{Replica: e.Log.Replica, Pos: e.Pos}
	if added, after := h.take(e); added != (history.StateHash{}) && d.sums == nil {
		d.drifts = append(d.drifts, drift{at, added, after})
	}
	absent := func(x drift) bool {
		return x.at == at || x.after > h.records || !d.forest.At(x.at).Through(x.at.Pos, at)
	}
	for _, w := range d.unfound {
		if h.blind || !d.looksOn(w, at.Replica) || !w.mayBeAt(at.Pos) {
			continue
		}
		if h.late || h.mayBeLate {
			w.late = at.Replica
		}
		added := w.ours.Sub(h.running.Add(h.missed))
		later := d.sums[added]
		i := slices.IndexFunc(later, func(set []drift) bool { return !slices.ContainsFunc(set, absent) })
		if h.is(*w.ours) {
			w.note(d.sighting(w, e))
		} else if i >= 0 {
			seen := d.sighting(w, e)
			seen.unshown, seen.added = later[i][0].at, added
			w.note(seen)
		}
	}
}

func (s *search) looksOn(w *wanted, replica string) bool {
	_, compared := slices.BinarySearch(s.replicas, replica)
	return compared && w.mayBeOn(replica)
}

// follow looks through a life, and those that go on from it.
func (d *driftSearch) follow(life *lineage.Life, h *trueHash) error {
	next := life.FirstRecord()
	scan := func(through history.Pos) error {
		for e, err := range life.Log.Scan(next, through) {
			if err != nil {
				return err
			}
			d.look(e, h)
		}
		next = max(next, through+1)
		return nil
	}
	copies := slices.DeleteFunc(slices.Clone(life.Copies), func(c *lineage.Life) bool { return !c.Needed })
	for i, copied := range copies {
		if err := scan(copied.From.Pos); err != nil {
			return err
		}
		branch := *h
		if i < len(copies)-1 || next <= life.Stop {
			branch.terms = maps.Clone(h.terms)
		}
		if err := d.follow(copied, &branch); err != nil {
			return err
		}
	}
	return scan(life.Stop)
}
