package store

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/wait"
)

const (
	defaultRetention = 7 * 24 * time.Hour
	// periods is how many files' worth of time retention is cut into.
	periods = 64
	// A pass is followed by a rest of restFactor times its own length, up to longestRest.
	restFactor  = 19
	longestRest = 10 * time.Minute
)

// SetRetention changes how long records are kept, also for those already held.
func (s *Store) SetRetention(retention time.Duration) {
	retention = cmp.Or(retention, defaultRetention)
	s.retention.Store(int64(retention))
	// Each period's end costs a visit to every log, so short ones are few.
	period := max(retention/periods, min(retention/4, time.Minute))
	s.shelf.period.Store(max(int64(period/time.Second), 1))
}

// pass is when expiry last ran, and for how long.
type pass struct {
	ended time.Time
	took  time.Duration
}

// resting reports whether files that are due should wait for others. A pass
// visits every log however few records it frees, so with many logs and short
// periods it would never stop. A rest adds at most the retention itself to a
// record's stay, and ends when the disk's space is wanted.
func (s *Store) resting() bool {
	rest := min(restFactor*s.lastPass.took, time.Duration(s.retention.Load()), longestRest)
	return time.Since(s.lastPass.ended) < rest && !s.crowded.Load()
}

// expiryPace leaves most of the disk and the cores to capture, unless space is short.
// Files are read twice as fast as they were written, so that a pass always keeps up.
func (s *Store) expiryPace(old []blockFile) (bytesPerSecond int64, workers int) {
	const leastBytesPerSecond = 32 << 20
	if s.crowded.Load() {
		return 0, max(runtime.GOMAXPROCS(0)/2, 1)
	}
	byPeriod := map[int64]int64{}
	for _, f := range old {
		byPeriod[f.id.period] += f.durable
		bytesPerSecond = max(bytesPerSecond, 2*byPeriod[f.id.period]/s.shelf.period.Load())
	}
	return max(bytesPerSecond, leastBytesPerSecond), max(runtime.GOMAXPROCS(0)/4, 1)
}

// giveWay follows a step of expiry. While packs wait for a core it sleeps several
// times as long as the step took, so that capture gets the core and expiry still ends.
func (s *Store) giveWay(began time.Time) {
	const sleepFactor, longestSleep = 7, time.Second
	if !s.crowded.Load() && s.strain.felt() {
		_ = wait.For(s.closing, min(sleepFactor*time.Since(began), longestSleep)) // the next step meets the same error
	}
}

// expireOld frees the block files that are past retention. Each run that they
// hold is first cut at a checkpoint, its floor, which stays in the index.
func (s *Store) expireOld() error {
	if err := s.saveClock(); err != nil {
		return err
	}
	cutoff := s.Now().Add(-time.Duration(s.retention.Load())).Unix()
	old := slices.DeleteFunc(s.shelf.list(), func(f blockFile) bool { return f.id.period > cutoff || f.size > f.durable })
	if len(old) == 0 || s.resting() {
		return nil
	}
	began := time.Now()
	bytesPerSecond, workers := s.expiryPace(old)
	pace, ends := pacer(s.closing, bytesPerSecond), map[string]map[RunID]history.Pos{}
	for _, f := range old {
		err := s.shelf.scan(f.id, 0, f.durable, func(_ location, b Block) error {
			opened, err := block.Open(b.Data)
			if err != nil {
				return err
			}
			if ends[opened.Room] == nil {
				ends[opened.Room] = map[RunID]history.Pos{}
			}
			for _, span := range opened.Extents {
				id := RunID{opened.Room, span.Replica, span.Epoch}
				ends[id.Room][id] = max(ends[id.Room][id], span.Last)
			}
			return pace(len(b.Data))
		})
		if err != nil {
			return err
		}
	}
	cutters, ctx := errgroup.WithContext(s.closing)
	cutters.SetLimit(workers)
	for _, room := range slices.Sorted(maps.Keys(ends)) { // in order, the index is read a table at a time
		cutters.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			defer s.giveWay(time.Now())
			return s.expireRoom(room, ends[room], cutoff)
		})
	}
	if err := cutters.Wait(); err != nil {
		return err
	}
	if err := s.flushIndex(); err != nil {
		return err
	}
	for _, f := range old {
		if err := s.shelf.remove(f); err != nil {
			return err
		}
	}
	s.lastPass = pass{ended: time.Now(), took: time.Since(began)}
	return nil
}

// expireRoom cuts runs at the given ends. All floors are worked out before
// any is set, since a run's may need the records of the run before it.
func (s *Store) expireRoom(room string, ends map[RunID]history.Pos, cutoff int64) error {
	held, err := s.summary(room)
	if err != nil {
		return err
	}
	memory := floorMemory.Get().(*block.Memory)
	defer floorMemory.Put(memory)
	defer memory.Reset()
	w := floorFinder{store: s, held: held, memory: memory, decoded: map[string]bool{}, spans: map[RunID][]history.Span{}}
	floors := map[RunID][]history.Checkpoint{}
	for id, end := range ends {
		h := held.run(id)
		if h.extentAt(end) == nil {
			continue
		}
		// A later run may branch off before this one's end, and then starts from there.
		cuts := []history.Pos{end}
		for _, base := range s.bases(held, id) {
			if base < end && h.extentAt(base) != nil {
				cuts = append(cuts, base)
			}
		}
		slices.Sort(cuts)
		for _, pos := range slices.Compact(cuts) {
			floor, ok, err := w.at(id, pos)
			if err == nil && !ok {
				// The rest turns up as damage once its file is gone, until a peer's floor is adopted.
				floor, _, err = s.lastCheckpoint(id, pos)
			}
			if err != nil {
				return err
			}
			if floor.Pos > h.Expired {
				floors[id] = append(floors[id], floor)
			}
		}
	}
	if err := s.setFloors(room, floors); err != nil {
		return err
	}
	for id, end := range ends {
		if last := len(floors[id]) - 1; last >= 0 && floors[id][last].Pos == end {
			continue
		}
		var loseErr error
		err := s.entries(id, 0, nil, func(e entry) bool {
			if e.To <= end && e.at.file.period <= cutoff {
				loseErr = s.lose(id, e)
			}
			return e.To < end && loseErr == nil
		})
		if err = errors.Join(err, loseErr); err != nil {
			return err
		}
	}
	return nil
}

// Expire adopts a peer's word that a run has expired up to a checkpoint. It
// becomes durable within seconds.
func (s *Store) Expire(id RunID, at history.Checkpoint) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	defer s.unflushed.Store(true)
	return s.setFloors(id.Room, map[RunID][]history.Checkpoint{id: {at}})
}

// setFloors stores checkpoints for runs of one room, each run's in order, and
// expires every run up to its last. One write does for all, since each holds the whole room.
func (s *Store) setFloors(room string, floors map[RunID][]history.Checkpoint) error {
	if len(floors) == 0 {
		return nil
	}
	r, err := s.lockSaved(room)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	held := summarize(r.runs)
	var spent [][]byte
	var changes []func(*pebble.Batch)
	for id, cuts := range floors {
		expired, last := held.run(id).Expired, cuts[len(cuts)-1].Pos
		if last > expired && !slices.Contains(s.bases(held, id), expired) {
			spent = append(spent, appendPos(runPrefix(floorKeys, id), expired))
		}
		// Before the old floor there are only tombstones to wade through.
		change, err := s.index.edit(id, Stretch{expired, last}, func(e *entry) bool { return e.To > last })
		if err != nil {
			return err
		}
		changes = append(changes, change)
	}
	return s.save(r, append(changes, func(batch *pebble.Batch) {
		for _, key := range spent {
			_ = batch.Delete(key, nil)
		}
		for id, cuts := range floors {
			for _, floor := range cuts {
				encoded, _ := floor.AppendBinary(nil)
				_ = batch.Set(appendPos(runPrefix(floorKeys, id), floor.Pos), encoded, nil)
			}
			last, run := cuts[len(cuts)-1], r.run(id.Replica, id.Epoch)
			run.held.expire(last.Pos, last.Chain)
			run.filed.expire(last.Pos, last.Chain)
		}
	})...)
}

// bases returns the positions of a run after which later runs may begin, by
// their claims or by their records.
func (s *Store) bases(held Room, id RunID) (bases []history.Pos) {
	for _, later := range held.runs(id.Replica) {
		if later.Epoch > id.Epoch && len(later.Extents) > 0 {
			bases = append(bases, later.Extents[0].after())
		}
		if later.Claim != nil && s.options.ClaimBase != nil {
			if epoch, pos := s.options.ClaimBase(later.Claim); epoch == id.Epoch {
				bases = append(bases, pos)
			}
		}
	}
	return bases
}

// floor returns a run's last floor at or before pos, or the zero Checkpoint.
func (x index) floor(id RunID, pos history.Pos) (floor history.Checkpoint, err error) {
	walkErr := x.walk(walk{prefix: runPrefix(floorKeys, id), start: appendPos(nil, pos+1), backward: true}, func(_, value []byte) bool {
		err = floor.UnmarshalBinary(value)
		return false
	})
	return floor, errors.Join(err, walkErr)
}
