package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
)

// findings is what the pass found between the compared lineages.
type findings struct {
	*inquiry
	all        []*finding // in the order of judge.Split.Compare
	incidents  []*judge.Incident
	bySplit    map[*judge.Split]*finding
	inUse      []*end
	blindRoots []history.Place
	endsOf     map[*lineage.Life][]*end
	past       map[*lineage.Life]history.Pos // a position that is known not to lie before --since
	below      map[*lineage.Life]owners
}

// finding is one split of the room, which any number of pairs of lineages may have seen.
type finding struct {
	*judge.Split
	sightings []sighting
	mendings  []sighting    // that show only its healing
	blamed    history.Place // the record of the side at fault, if any is
	// cause is the drift to name in its place, and effects the findings whose cause it is.
	cause   *finding
	effects []*finding
	alike   map[*end]bool
	lasts   bool // whatever the other lineages say
}

type sighting struct {
	*judge.Split
	incident *judge.Incident
}

// identity is the same for one split in every pair that sees it.
type identity struct {
	kind judge.Kind
	x, y history.ID
	at   [2]history.Place
}

func identify(s *judge.Split) identity {
	switch {
	case s.Side != judge.Neither:
		return identity{kind: s.Kind, x: s.ID, at: [2]history.Place{s.At[s.Side]}}
	case s.ID.Seq == 0 && judge.ComparePlaces(s.At[0], s.At[1]) > 0:
		return identity{kind: s.Kind, at: [2]history.Place{s.At[1], s.At[0]}}
	case s.ID.Seq == 0:
		return identity{kind: s.Kind, at: s.At}
	case s.ID.Compare(s.With) > 0:
		return identity{kind: s.Kind, x: s.With, y: s.ID}
	}
	return identity{kind: s.Kind, x: s.ID, y: s.With}
}

// gather adds the incidents that a snapshot keeps in pages, and keeps those between compared lineages.
func (in *inquiry) gather(from *marks.Snapshot, tally pass.Tally, cuts map[history.Place]*history.Cut) (*findings, error) {
	closed := tally.Closed
	if from != nil {
		paged, err := in.book.Incidents(in.ctx, from.Pages)
		if closed = append(paged, closed...); err != nil {
			return nil, err
		}
	}
	f := &findings{inquiry: in, blindRoots: tally.Blind, bySplit: map[*judge.Split]*finding{}, endsOf: map[*lineage.Life][]*end{}, below: map[*lineage.Life]owners{}, past: map[*lineage.Life]history.Pos{}}
	for _, e := range in.extent.ends {
		if f.endsOf[e.life], e.cut = append(f.endsOf[e.life], e), cmp.Or(cuts[e.place()], e.cut); e.inUse {
			f.inUse = append(f.inUse, e)
		}
	}
	known := map[identity]*finding{}
	var own []*judge.Incident // between two lives of one replica
	for _, incident := range closed {
		x, y := f.owners(incident, 0), f.owners(incident, 1)
		if x.count == 0 || y.count == 0 {
			continue
		} else if x.count+y.count == 2 && x.replica == y.replica && len(in.States) == 0 {
			own = append(own, incident)
			continue
		}
		f.incidents = append(f.incidents, incident)
		for _, split := range incident.Splits {
			if split.Kind == judge.Rounding {
				continue
			}
			if late, err := f.cameLate(split, incident); err != nil {
				return nil, err
			} else if late {
				continue
			}
			id := identify(split)
			if known[id] == nil {
				known[id] = &finding{Split: split}
				f.all = append(f.all, known[id])
			}
			found := known[id]
			if found.sightings, f.bySplit[split] = append(found.sightings, sighting{split, incident}), found; compareSightings(split, found.Split) < 0 {
				found.Split = split
			}
		}
	}
	slices.SortFunc(f.all, func(x, y *finding) int { return cmp.Or(x.Compare(y.Split), compareSightings(x.Split, y.Split)) })
	for _, incident := range own {
		for _, split := range incident.Splits {
			if found := known[identify(split)]; found != nil {
				found.mendings = append(found.mendings, sighting{split, incident})
			}
		}
	}
	f.blame()
	f.excuse()
	aside := func(found *finding) bool {
		return !slices.ContainsFunc(found.sightings, func(s sighting) bool { return !s.Aside })
	}
	for _, found := range f.all {
		if aside(found) {
			continue
		} else if found.cause = cmp.Or(found.cause, f.trace(found)); found.cause != nil {
			found.cause.effects = append(found.cause.effects, found)
		}
	}
	f.all = slices.DeleteFunc(f.all, aside)
	f.keepUnequalEnds()
	return f, nil
}

// cameLate reports whether a skipped event was applied after all, by the replica that took over from the one that lacked it.
// It also may have been if that one's log runs into a gap, and the range goes on past it.
func (f *findings) cameLate(split *judge.Split, incident *judge.Incident) (bool, error) {
	if split.Kind != judge.Skip {
		return false, nil
	}
	life, dot := f.extent.At(incident.Sides[split.Side]), f.origins.Dot(split.ID)
	last := life
	for last != nil && last.Heir() != nil {
		last = last.Heir()
	}
	if last != nil && len(last.Log.Lacks(last.End+1, last.End+1)) > 0 && slices.ContainsFunc(f.extent.Of(last.Log.Replica), func(next *lineage.Life) bool {
		return next.Compared && next.Base > last.End
	}) {
		return true, nil
	}
	if !incident.Ended[split.Side] || !slices.ContainsFunc(f.endsOf[life], func(e *end) bool { return e.continued && !e.inUse }) {
		return false, nil
	}
	return life.Ahead(life.End, func(first, last *history.Cut) bool { return last.Has(dot) && !first.Has(dot) })
}

// excuse turns the split of an event that left a key alone into the drift of that key, if it was next found changed.
func (f *findings) excuse() {
	drifts := map[string][]*finding{}
	for _, found := range f.all {
		for _, s := range found.sightings {
			if found.Kind == judge.Drift && len(s.Keys) > 0 {
				drifts[s.Keys[0]] = append(drifts[s.Keys[0]], &finding{Split: s.Split, cause: found})
			}
		}
	}
	for _, found := range f.all {
		for side, keys := range found.Unlisted {
			for i := 0; i < len(keys) && found.cause == nil; i++ {
				at := found.At[side]
				for _, drift := range drifts[keys[i]] {
					if !f.extent.expired(drift.Shown()) && !f.extent.expired(at) && f.leadsTo(at, drift.Shown()) && (drift.Left.Replica == "" || f.leadsTo(drift.Left, at)) {
						found.cause = drift.cause
					}
				}
			}
		}
	}
}

// compareSightings puts first the one that shows the most, and then by names.
func compareSightings(x, y *judge.Split) int {
	places := func(s *judge.Split) []history.Place {
		return slices.SortedFunc(slices.Values(s.At[:]), judge.ComparePlaces)
	}
	rank := func(s *judge.Split) int { return count(!s.SameInputs) + count(s.Shared) + count(s.Aside) }
	if order := cmp.Or(judge.ComparePlaces(x.Shown(), y.Shown()), rank(x)-rank(y), x.Compare(y)); order != 0 {
		return order
	}
	return slices.CompareFunc(places(x), places(y), judge.ComparePlaces)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// owners sums up the compared lineages that pass through some record.
type owners struct {
	count   int // of replicas, up to two
	replica string
	inUse   bool
}

func (o *owners) add(other owners) {
	if other.count == 0 {
		return
	}
	if o.count > 0 && o.replica != other.replica {
		other.count = 2
	}
	o.count, o.replica, o.inUse = max(o.count, other.count), other.replica, o.inUse || other.inUse
}

func (f *findings) owners(incident *judge.Incident, side int) owners {
	at := incident.Sides[side]
	life := f.extent.At(at)
	if life == nil { // it has expired, and the log may have gone on
		if lives := f.extent.Of(at.Replica); len(lives) > 0 && at.Pos < lives[0].Base && !incident.Ended[side] {
			return f.ownersFrom(lives[0], 0, true)
		}
		return owners{}
	}
	return f.ownersFrom(life, at.Pos, !incident.Ended[side])
}

func (f *findings) ownersFrom(life *lineage.Life, pos history.Pos, copies bool) (o owners) {
	for _, e := range f.endsOf[life] {
		if e.pos >= pos {
			o.add(owners{1, life.Begins.Replica, e.inUse})
		}
	}
	for _, next := range life.Copies {
		if copies && next.Needed && next.From.Pos >= pos {
			if _, known := f.below[next]; !known {
				f.below[next] = f.ownersFrom(next, 0, true)
			}
			o.add(f.below[next])
		}
	}
	return o
}

// holds reports whether what an incident says of one of its sides is true of a lineage.
func holds(e *end, incident *judge.Incident, side int) bool {
	at, stop := incident.Sides[side], e.life.Stop
	if e.life.Page != nil {
		stop = e.pos
	}
	if incident.Ended[side] {
		return e.life.Place(stop) == at
	}
	root := e.life.Root
	return e.life.Through(stop, at) || at.Pos < root().Base && at.Replica == root().Begins.Replica
}

// blame finds each split's side at fault. Where no log's own records show it,
// that is a replica against which all the others, at least two, agree.
func (f *findings) blame() {
	const most = 512 // it takes their square
	var open []*finding
	for _, found := range f.all {
		if found.Side != judge.Neither {
			found.blamed = found.At[found.Side]
		} else if (found.Kind == judge.UnequalStart || found.Kind == judge.OwnDrift) && !f.expired(found) {
			open = append(open, found)
		}
	}
	// opponents yields the other sides of the splits that one side of a split has at the same time.
	type party struct {
		*finding
		side int
	}
	opponents := func(p party) (found []party) {
		for _, other := range open {
			for side, at := range other.At {
				mine := p.At[p.side]
				if other.Kind == p.Kind && (at == mine || p.Kind == judge.OwnDrift && len(open) <= most &&
					(f.leadsTo(at, mine) && f.leadsTo(p.Agreed[p.side], at) || f.leadsTo(mine, at) && f.leadsTo(other.Agreed[side], mine))) {
					found = append(found, party{other, 1 - side})
				}
			}
		}
		return found
	}
	for i, found := range open {
		for side := 0; side < 2 && i < most; side++ {
			// Lineages that parted only since the hashes were last equal may have one drift between them, and so have one voice.
			against, heard, voices := opponents(party{found, side}), map[history.Place]bool{}, 0
			for _, other := range against[:min(len(against), 8)] {
				if since := cmp.Or(other.Agreed[other.side], other.At[other.side]); !heard[since] {
					voices, heard[since] = voices+f.voices(other.finding, other.side), true
				}
				if !f.traced(other.Agreed[other.side], other.At[other.side]) || slices.ContainsFunc(opponents(other), func(third party) bool {
					return !slices.ContainsFunc(against, func(p party) bool { return p.finding == third.finding })
				}) {
					voices = -len(f.extent.Lives)
				}
			}
			if voices >= 2 && f.voices(found, side) == 1 {
				found.blamed = found.At[side]
			}
		}
	}
	// Each pair shows an own hash's drift at records of its own, but it heals once.
	for _, found := range open[:min(len(open), most)] {
		for _, other := range open[:min(len(open), most)] {
			if other != found && other.blamed == found.blamed && found.blamed.Replica != "" && found.Kind == judge.OwnDrift {
				found.mendings = append(found.mendings, other.sightings...)
			}
		}
	}
}

// traced reports whether the records say how a lineage came from one place to another. If not, it may be another's copy.
func (f *findings) traced(from, to history.Place) bool {
	for life := f.extent.At(to); from.Replica != "" && life != f.extent.At(from); life = life.Source {
		if life == nil || !life.Sure {
			return false
		}
	}
	return !f.extent.expired(from)
}

// voices counts the replicas for which one side of a split speaks: the copies of a root's snapshot began as it did.
func (f *findings) voices(found *finding, side int) int {
	var copies func(life *lineage.Life) int
	copies = func(life *lineage.Life) int {
		n := 1
		for _, next := range life.Copies {
			if next.Needed && next.From == life.Begins && next.Log != life.Log {
				n += copies(next)
			}
		}
		return n
	}
	if life := f.extent.At(found.At[side]); found.Kind == judge.UnequalStart && life != nil {
		return copies(life)
	}
	return 1
}

// side is the one at fault in a sighting, or judge.Neither.
func (found *finding) side(s sighting) int {
	if i := slices.Index(s.At[:], found.blamed); s.Side == judge.Neither && found.blamed.Replica != "" && i >= 0 {
		return i
	}
	return s.Side
}

// healed reports whether every lineage in use on a split's wrong side has been equal with the
// other side since. Where no side is wrong, it is enough that no two in use still differ by it.
func (f *findings) healed(found *finding) bool {
	found = cmp.Or(found.cause, found)
	return f.healedAlone(found) && !slices.ContainsFunc(found.effects, func(effect *finding) bool { return !f.healedAlone(effect) })
}

func (f *findings) healedAlone(found *finding) bool {
	if found.lasts {
		return false
	}
	for _, s := range found.sightings {
		side := found.side(s)
		if s.incident.Healed() || s.Aside {
			continue
		}
		if f.outOfSight(s) {
			return false
		} else if side == judge.Neither {
			if f.owners(s.incident, 0).inUse && f.owners(s.incident, 1).inUse {
				return false
			}
		} else if f.owners(s.incident, side).inUse && slices.ContainsFunc(f.inUse, func(e *end) bool {
			return holds(e, s.incident, side) && !f.mended(e, found, s.Split, 0) && (f.owners(s.incident, 1-side).inUse || !f.alike(e, found))
		}) {
			return false
		}
	}
	return true
}

// outOfSight reports whether one side of an incident ran into a gap, and nothing has told since where that replica stands.
func (f *findings) outOfSight(s sighting) bool {
	return slices.ContainsFunc(f.inUse, func(e *end) bool {
		root := e.life.Root()
		return root.FollowsGap() && slices.ContainsFunc(s.incident.Sides[:], func(at history.Place) bool {
			return at.Replica == root.Begins.Replica && at.Pos < root.Base && len(root.Log.Lacks(at.Pos+1, at.Pos+1)) > 0
		})
	})
}

// alike reports whether another replica has come as far as a split, and is on no other side of it.
func (f *findings) alike(wrong *end, found *finding) bool {
	if _, known := found.alike[wrong]; !known {
		if found.alike == nil {
			found.alike = map[*end]bool{}
		}
		found.alike[wrong] = f.seekAlike(wrong, found)
	}
	return found.alike[wrong]
}

func (f *findings) seekAlike(wrong *end, found *finding) bool {
	return slices.ContainsFunc(f.extent.ends, func(e *end) bool {
		reached := e.life.Through(e.pos, found.blamed) || found.ID.Seq != 0 && e.cut != nil && e.cut.Reaches(f.origins.Dot(found.ID))
		return e != wrong && (e.inUse || e.continued && e.pos == e.life.Log.End) && reached && !slices.ContainsFunc(found.sightings, func(s sighting) bool {
			return found.side(s) != judge.Neither && holds(e, s.incident, 1-found.side(s))
		})
	})
}

// doubtLinks reports whether the drifts that were found have changed any lineage.
func (f *findings) doubtLinks() (bool, error) {
	var drifts []history.Place
	for _, found := range f.all {
		if found.Kind == judge.Drift && found.ID.Seq != 0 {
			drifts = append(drifts, found.blamed)
		}
	}
	f.book.Linked++
	changed, err := f.extent.Doubt(drifts, f.book.Linked)
	if changed {
		f.book.Links = f.extent.Links()
	}
	return changed, err
}

// mended reports whether a lineage was seen to be rid of a split, past some number of records.
func (f *findings) mended(e *end, found *finding, part *judge.Split, past uint64) bool {
	mends := func(s sighting) bool {
		// One record can show drifts or a repeat on many keys, and each heals by itself.
		if !s.incident.Healed() || (s.Kind == judge.Drift || s.Kind == judge.Duplicate || s.Kind == judge.Earlier) && !slices.Equal(s.Keys, part.Keys) {
			return false
		}
		for side := range 2 {
			if wrong := found.side(s); (wrong == side || wrong == judge.Neither) && s.incident.Seen[side] >= past && holds(e, s.incident, side) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(found.sightings, mends) || slices.ContainsFunc(found.mendings, mends)
}

// unequal reports whether an incident leaves two lineages in use different, for all that any later match has shown.
func (f *findings) unequal(incident *judge.Incident, found *finding) bool {
	// To be equal later with a third says nothing if that is wrong there too.
	rivalled := slices.ContainsFunc(f.incidents, func(other *judge.Incident) bool {
		split := other.Splits[0]
		return !other.Healed() && !split.Aside && split.Side != judge.Neither && f.bySplit[split] != found && slices.Equal(other.Damage, incident.Damage) &&
			f.owners(other, split.Side).inUse && slices.Contains(incident.Sides[:], other.Sides[1-split.Side]) && !slices.Contains(incident.Sides[:], other.Sides[split.Side])
	})
	for side := range 2 {
		differs := func(e *end) bool {
			return holds(e, incident, side) && (rivalled || !f.mended(e, found, incident.Splits[0], incident.Seen[side]+1))
		}
		if !f.owners(incident, side).inUse || !slices.ContainsFunc(f.inUse, differs) {
			return false
		}
	}
	return true
}

// keepUnequalEnds makes sure that two lineages in use which end unequal have a split that hasn't healed.
// Each of their splits may have, towards a third that came to be wrong alike.
func (f *findings) keepUnequalEnds() {
	unplaced := func(at history.Place) bool { life := f.extent.At(at); return life != nil && life.Root().FollowsGap() }
	for _, incident := range f.incidents {
		if slices.ContainsFunc(incident.Sides[:], unplaced) { // they have no sure match
			continue
		}
		var first *finding
		for _, split := range incident.Splits {
			found := f.bySplit[split]
			if incident.Healed() || found == nil || split.Aside || len(found.mendings) == 0 && !slices.ContainsFunc(found.sightings, func(s sighting) bool { return s.incident.Healed() }) || !f.healed(found) {
				first = nil
				break
			}
			first = cmp.Or(first, found)
		}
		if first != nil && f.unequal(incident, first) {
			first.lasts = true
		}
	}
}
