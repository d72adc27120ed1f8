package verdict

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
)

// busyWrites is how often a key is written before it needs no match, which a busy one may never have.
// A difference that outlives so many writes is one that the state hashes show. A whole state has no such hash.
const busyWrites = 256

// Unsurveyed reports whether logs that begin partway may have lost a split that reaches into a range, and that Survey misses.
// Under another reducer than the replicas', it sees only what the records show at a match. So each key must
// have had a match between the logs' start and --since. The range must be whole.
func Unsurveyed(ctx context.Context, src source.Source, q Query) (bool, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in := newInquiry(ctx, src, q)
	defer in.replayer.Close()
	head, _, err := in.readBookAndHead(nil)
	if err == nil {
		err = in.measure(head)
	}
	if err != nil {
		return false, err
	}
	ends, lost, err := in.extent.acrossSince()
	if err != nil {
		return false, err
	}
	if fits, err := in.reproducesFirst(ends); fits || err != nil {
		return false, err
	}
	m := keyMatches{lost: lost, seed: maphash.MakeSeed(), tangled: map[string]bool{}, busy: map[string]bool{}, held: map[keyEvents]int{}}
	for _, e := range ends {
		if reached, err := m.add(in.extent, e); !reached || err != nil {
			return true, err
		}
	}
	for at, lineages := range m.held {
		if lineages == len(ends) {
			delete(m.tangled, at.key)
		}
	}
	maps.DeleteFunc(m.tangled, func(key string, _ bool) bool { return m.busy[key] })
	return len(m.tangled) > 0, nil
}

// acrossSince returns the lineages that begin before the range and last into it, and the events that any has lost.
func (x *extent) acrossSince() (ends []*end, lost *history.Cut, _ error) {
	lost = history.NewCut(x.Room.Origins)
	for _, e := range x.ends {
		root := e.life.Root()
		begun, err := x.bounds.Precedes(root.Begins)
		if err != nil {
			return nil, nil, err
		}
		over, err := x.bounds.Precedes(e.place())
		if err != nil {
			return nil, nil, err
		}
		beginsInside := !begun && root.Base > root.Log.Expired
		endsBefore := over && !e.inUse
		if beginsInside || endsBefore || root.FollowsGap() {
			continue
		}
		if e.lost, err = x.cutAt(root.Begins.Replica, root.Base); err != nil {
			return nil, nil, err
		}
		ends, lost = append(ends, e), lost.Union(e.lost)
	}
	return ends, lost, nil
}

// reproducesFirst tries the reducer on the first event of some lineages that changed anything.
func (in *input) reproducesFirst(ends []*end) (bool, error) {
	for _, e := range ends {
		for record, err := range in.extent.Between(history.Place{}, e.place()) {
			if err != nil {
				return false, err
			} else if record.Kind != history.Event || !slices.ContainsFunc(record.Changes, func(c history.Change) bool { return !slices.Equal(c.Before, c.After) }) {
				continue
			}
			if result, err := in.replayer.Verify(record); result != replay.Right || err != nil {
				return false, err
			}
			break
		}
	}
	return true, nil
}

// keyEvents is a key with all the lost events that touch it, and a sum that stands for some others.
type keyEvents struct {
	key string
	sum uint64
}

// keyMatches finds the keys on which all lineages have had the same events at some point before the range.
type keyMatches struct {
	lost    *history.Cut
	seed    maphash.Seed
	tangled map[string]bool // some lineage applied a lost event to it after another, so the lost ones alone are no match
	busy    map[string]bool
	held    map[keyEvents]int // by how many lineages
}

// add reads a lineage up to the range, and reports whether it had all the lost events by then.
func (m *keyMatches) add(x *extent, e *end) (bool, error) {
	applied, sums := e.lost.Clone(), map[string][]uint64{}
	for record, err := range x.Between(history.Place{}, e.place()) {
		if err != nil {
			return false, err
		}
		if before, err := x.bounds.Precedes(history.Place{Replica: record.Log.Replica, Pos: record.Pos}); err != nil {
			return false, err
		} else if !before {
			break
		} else if record.Kind != history.Event || !applied.Apply(record.Dot, record.ParentDots) {
			continue
		}
		for _, c := range record.Changes {
			past := sums[c.Key]
			if n := len(past); n > busyWrites && !record.Whole() {
				m.busy[c.Key] = true
			} else if m.lost.Has(record.Dot) && n > 0 {
				m.tangled[c.Key], sums[c.Key] = true, past[n-1:]
			} else if n > 0 {
				sums[c.Key] = append(past, past[n-1]+maphash.Comparable(m.seed, record.Dot))
			} else if !m.lost.Has(record.Dot) {
				sums[c.Key] = []uint64{maphash.Comparable(m.seed, record.Dot)}
			}
		}
	}
	for key, past := range sums {
		for _, sum := range past {
			m.held[keyEvents{key, sum}]++
		}
	}
	return applied.Filled().Contains(m.lost), nil
}
