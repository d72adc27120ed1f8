package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// mostOpen bounds the splits that are weighed against each other, which takes their square.
const mostOpen = 512

// party is one side of a split that convicts neither by itself.
type party struct {
	*finding
	side int
}

// blame finds each split's side at fault. Where no log's own records show it,
// that is a replica against which all the others, at least two, agree.
func (f *findings) blame() {
	var open []*finding
	for _, found := range f.all {
		if found.Side != judge.Neither {
			found.blamed = found.At[found.Side]
		} else if (found.Kind == judge.UnequalStart || found.Kind == judge.OwnDrift) && !f.expired(found) {
			open = append(open, found)
		}
	}
	// opponents yields the other sides of the splits that one side of a split has at the same time.
	opponents := func(p party) (found []party) {
		for _, other := range open {
			for side := range other.At {
				if other.Kind == p.Kind && (other.At[side] == p.At[p.side] || len(open) <= mostOpen && f.overlap(p, party{other, side})) {
					found = append(found, party{other, 1 - side})
				}
			}
		}
		return found
	}
	var convicted []party
	for _, found := range open[:min(len(open), mostOpen)] {
		for side := range 2 {
			// Lineages that parted only since the hashes were last equal may have one drift between them, and so have one voice.
			against, heard, voices := opponents(party{found, side}), map[history.Place]bool{}, 0
			for _, other := range against[:min(len(against), 8)] {
				if since := cmp.Or(other.Agreed[other.side], other.At[other.side]); !heard[since] {
					voices, heard[since] = voices+f.voices(other), true
				}
				if !f.traced(other.Agreed[other.side], other.At[other.side]) || slices.ContainsFunc(opponents(other), func(third party) bool {
					return !slices.ContainsFunc(against, func(p party) bool { return p.finding == third.finding })
				}) {
					voices = -len(f.extent.Lives)
				}
			}
			// A log with no opening restore may have begun as the others did, unless it finds a key otherwise.
			silent := found.At[side].Pos == 0 && !slices.ContainsFunc(found.sightings, func(s sighting) bool { return len(s.Keys) > 0 })
			if voices >= 2 && f.voices(party{found, side}) == 1 && !silent {
				convicted = append(convicted, party{found, side})
			}
		}
	}
	for _, p := range convicted {
		p.blamed = p.At[p.side]
		for j, s := range p.sightings {
			p.sightings[j].side = slices.Index(s.At[:], p.blamed)
		}
	}
	f.merge(convicted)
	var unsure []party
	for _, found := range open[:min(len(open), mostOpen)] {
		if found.Kind == judge.OwnDrift && found.blamed.Replica == "" {
			unsure = append(unsure, party{found, 0}, party{found, 1})
		}
	}
	f.merge(unsure)
}

// overlap reports whether two pairs may have seen one drift. Each shows that of an own hash at records of its own.
func (f *findings) overlap(p, q party) bool {
	within := func(p, q party) bool {
		return f.leadsTo(q.At[q.side], p.At[p.side]) && f.leadsTo(p.Agreed[p.side], q.At[q.side]) && f.traced(q.At[q.side], p.At[p.side])
	}
	return p.Kind == q.Kind && (p.At[p.side] == q.At[q.side] || p.Kind == judge.OwnDrift && (within(p, q) || within(q, p)))
}

// merge makes one finding of each drift: the first to show it.
func (f *findings) merge(parties []party) {
	slices.SortStableFunc(parties, func(p, q party) int { return judge.ComparePlaces(p.At[p.side], q.At[q.side]) })
	for i, p := range parties {
		if j := slices.IndexFunc(parties[:i], func(q party) bool { return q.finding != p.finding && len(q.sightings) > 0 && f.overlap(p, q) }); j >= 0 {
			for _, s := range p.sightings {
				f.bySplit[s.Split] = parties[j].finding
			}
			parties[j].sightings, p.sightings = append(parties[j].sightings, p.sightings...), nil
		}
	}
	f.all = slices.DeleteFunc(f.all, func(found *finding) bool { return len(found.sightings) == 0 })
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

// voices counts the replicas for which one side of a split speaks: those that began as a root did may pass for its copies.
func (f *findings) voices(p party) int {
	var copies func(life *lineage.Life) int
	copies = func(life *lineage.Life) int {
		n := 1
		for _, next := range life.Copies {
			if next.Compared && !next.Sure && next.From == life.Begins && next.Log != life.Log {
				n += copies(next)
			}
		}
		return n
	}
	if life := f.extent.At(p.At[p.side]); p.Kind == judge.UnequalStart && life != nil {
		return copies(life)
	}
	return 1
}
