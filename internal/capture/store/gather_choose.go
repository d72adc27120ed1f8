package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
)

// Replicas record an event at about the same time, so that is how blocks with the same events are found. A wrong guess costs only CPU.
const (
	// sameMoment is how far apart those times may be.
	sameMoment = time.Second
	// gatheredPeriods bounds the times in a gathered block, and so for how much longer its oldest events stay than their last copies would.
	gatheredPeriods = 2
	// mostLookedAt bounds the blocks that are read for one group.
	mostLookedAt = 256
)

// namedRoom is a room's summary.
type namedRoom struct {
	name string
	Room
}

// isOutOfStep reports whether a block lacks one of the logs that its room had at the time, or has them up to other times, or
// in unequal parts, and so holds few copies of each event. It then returns the runs that could have the other copies.
func (s *Store) isOutOfStep(data []byte) (found namedRoom, _ bool, err error) {
	b, unreadable := block.Open(data)
	if unreadable != nil || len(b.Extents) == 0 {
		return found, false, nil //nolint:nilerr // that is for the scrub
	}
	longest := gatheredPeriods * s.shelf.period.Load() * int64(time.Second)
	found.name = b.Room
	found.Room, err = s.readPart(found.name, func(r *room) Room { return r.runsReaching(b.Extents[0].LastTime - 2*longest) })
	if err != nil {
		return found, false, err
	}
	from := sync.OnceValue(func() int64 {
		first, _, _ := timesOf(b)
		return first - int64(sameMoment)
	})
	logs, all, fewest, most, earliest, latest := 0, 0, math.MaxInt, 0, int64(math.MaxInt64), int64(math.MinInt64)
	for _, log := range found.Logs {
		records, until := 0, int64(math.MinInt64)
		for i := range b.Extents {
			if e := &b.Extents[i]; e.Replica == log.Replica {
				records, until = records+e.Len(), max(until, e.MaxTime)
			}
		}
		// If a log has yet to get this far, its own block will be found out of step.
		if records > 0 || slices.ContainsFunc(log.Runs, func(r Run) bool { return r.reaches(from()) }) {
			logs, all = logs+1, all+records
			fewest, most, earliest, latest = min(fewest, records), max(most, records), min(earliest, until), max(latest, until)
		}
	}
	isUneven := fewest < most*3/4 || fewest == 0 || secondOf(latest) > secondOf(earliest)+1
	return found, most > 0 && isUneven && 4*all < 3*logs*b.Events(), nil
}

// reaches reports whether the last record that is held is of some time or later.
func (h *Holding) reaches(time int64) bool { return h.last() != nil && h.last().Time >= time }

// runsReaching is a locked room's summary, without the runs that ended before some time.
func (r *room) runsReaching(time int64) Room {
	var runs []run
	for i := range r.runs {
		if r.runs[i].held.reaches(time) {
			runs = append(runs, r.runs[i])
		}
	}
	return new(RoomMemory).summarize(runs)
}

// timedBlock is one with the first and the last of its records' times, in milliseconds.
type timedBlock struct {
	usedBlock
	from, to int64
}

// chooseGroup returns a block and those of its room whose times overlap with its own, or with theirs, in order of arrival.
func (g *gathering) chooseGroup(room namedRoom, b storedBlock) (group []usedBlock, _ error) {
	found, err := g.timed(room.name, []storedBlock{b})
	if err != nil || len(found) == 0 {
		return nil, err
	}
	first, seen := found[0], map[location]bool{b.at: true}
	longest := gatheredPeriods * g.store.shelf.period.Load() * 1000
	from, to := first.from, first.to
	group = append(group, first.usedBlock)
	for range 2 {
		if found, err = g.around(room, from-sameMoment.Milliseconds(), to+sameMoment.Milliseconds(), seen); err != nil {
			return nil, err
		}
		overlap := func(other timedBlock) int64 { return min(to, other.to) - max(from, other.from) }
		found = slices.DeleteFunc(found, func(other timedBlock) bool { return overlap(other) < -sameMoment.Milliseconds() })
		slices.SortStableFunc(found, func(a, b timedBlock) int { return cmp.Compare(overlap(b), overlap(a)) })
		for _, other := range found {
			if more := append(group, other.usedBlock); max(to, other.to)-min(from, other.from) <= longest && fitInOne(more) == len(more) {
				group, from, to = more, min(from, other.from), max(to, other.to)
			}
		}
	}
	slices.SortStableFunc(group, func(a, b usedBlock) int { return a.Arrived.Compare(b.Arrived) })
	return group, nil
}

// around reads the blocks that may have records between two times, and haven't been seen.
func (g *gathering) around(room namedRoom, from, to int64, seen map[location]bool) ([]timedBlock, error) {
	s, first, last := g.store, secondOf(from*1e6), secondOf(to*1e6)
	var places []location
	for _, log := range room.Logs {
		for _, run := range log.Runs {
			if !run.reaches(from * 1e6) {
				continue
			}
			err := s.entries(RunID{room.name, log.Replica, run.Epoch}, run.Expired, index.NotBefore(first), func(e entry) bool {
				if e.latest >= first && e.at.file.period > g.past && !seen[e.at] && !g.taken[e.at] {
					seen[e.at], places = true, append(places, e.at)
				}
				return e.latest <= last && len(seen) < mostLookedAt
			})
			if err != nil {
				return nil, err
			}
		}
	}
	var stored []storedBlock
	for weight := int64(0); len(places) > 0 && weight < s.options.Memory/16; places = places[1:] {
		b, err := s.shelf.get(&g.hand, places[0])
		if err == nil && s.shelf.periodOf(b.Arrived) > g.past {
			stored, weight = append(stored, storedBlock{b, places[0]}), weight+int64(len(b.Data))
		} else if err != nil && !errors.Is(err, frame.ErrDamaged) {
			return nil, err
		}
	}
	return g.timed(room.name, stored)
}

// timed returns those of some blocks that are in use.
func (g *gathering) timed(room string, stored []storedBlock) (timed []timedBlock, _ error) {
	used, err := g.store.findUses(room, stored)
	for _, b := range used {
		if from, to, ok := timesOf(b.Opened); ok {
			timed = append(timed, timedBlock{b, from / 1e6, to / 1e6})
		}
	}
	return timed, err
}

// timesOf reports false for a block that can't be decoded.
func timesOf(b *block.Block) (from, to int64, ok bool) {
	from, to = math.MaxInt64, math.MinInt64
	if b.IsShort() {
		batch, err := b.Batch()
		for i := 0; err == nil && i < len(batch.Spans); i++ {
			for _, r := range batch.Spans[i].Records {
				from, to = min(from, r.Time), max(to, r.Time)
			}
		}
		return from, to, from <= to
	}
	spans, _ := b.Spans()
	for i := range spans {
		for n := range spans[i].Records {
			from, to = min(from, spans[i].Records[n].Time), max(to, spans[i].Records[n].Time)
		}
	}
	return from, to, from <= to
}
