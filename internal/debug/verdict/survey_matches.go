package verdict

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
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
	ends, lost, err := in.extent.AcrossSince()
	if err != nil {
		return false, err
	}
	if fits, err := reproducesFirst(in.input(), ends); fits || err != nil {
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

// reproducesFirst tries the reducer on the first event of some lineages that changed anything.
func reproducesFirst(in *facts.Input, ends []*facts.End) (bool, error) {
	for _, e := range ends {
		for record, err := range in.Extent.Between(history.Place{}, e.Place()) {
			if err != nil {
				return false, err
			} else if record.Kind != history.Event || !slices.ContainsFunc(record.Changes, func(c history.Change) bool { return !slices.Equal(c.Before, c.After) }) {
				continue
			}
			if result, err := in.Replayer.Verify(record); result != replay.Right || err != nil {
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
func (m *keyMatches) add(x *facts.Extent, e *facts.End) (bool, error) {
	applied, sums := e.Lost.Clone(), map[string][]uint64{}
	for record, err := range x.Between(history.Place{}, e.Place()) {
		if err != nil {
			return false, err
		}
		if before, err := x.Bounds.Precedes(history.Place{Replica: record.Log.Replica, Pos: record.Pos}); err != nil {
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
