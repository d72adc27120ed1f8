package faultsim

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// lose notes that the victim loses data now or, from rot, at any later time.
func (w *world) lose(rot bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lostAt, w.rotten, w.everRotten = time.Now(), w.rotten || rot, w.everRotten || rot
}

// tooOld reports whether, at some moment, the fastest clock may have let go of what was offered at another. It needs world.mu.
func (w *world) tooOld(offered, at time.Time) bool {
	if before(w.raised, at) {
		at = w.raised
	}
	return before(offered, at.Add(2*w.mostSkew()-w.retention))
}

func (w *world) mayHaveExpired(e *entry, at time.Time) bool { return w.tooOld(e.first, at) }

// auditIfDue is called at the very moment of an acknowledgement, with world.mu.
func (w *world) auditIfDue() {
	if len(w.audits) > 0 && time.Since(w.began) >= w.audits[0] {
		w.audits = w.audits[1:]
		w.background.Go(w.audit(2))
	}
}

// copyOf names one version of a record.
type copyOf struct {
	log  *ledger
	pos  history.Pos
	twin bool
}

// audit is the checker of promise 1. It cuts the power of a copy of every disk,
// and returns a function that looks for each acknowledged record on so many of
// them, in as many zones or in all. The victim is forgiven what it was given before its loss. It needs world.mu.
func (w *world) audit(copies int) func() { return w.auditOf(w.members(), time.Now(), copies) }

// auditOf is audit for some hosts' disks, and for what had been acknowledged by some time.
func (w *world) auditOf(hosts []*host, ackedBy time.Time, copies int) func() {
	now, victim, lostAt, rotten := time.Now(), nodeName(w.victim), w.lostAt, w.rotten
	var disks []*vfs.MemFS
	for _, h := range hosts {
		disks = append(disks, h.drive.afterPowerCut(0))
	}
	givenUp, regained := w.zonesGivenUp, w.zonesRegained
	domains := func(e *entry) int {
		if before(givenUp, e.acked) && !before(regained, e.first) {
			return 1
		}
		return min(copies, zoneCount)
	}
	w.tally.Audits++
	return func() {
		holders := map[copyOf][]string{}
		for i, h := range hosts {
			err := w.eachOnDisk(disks[i], func(c copyOf) {
				if !slices.Contains(holders[c], h.name) {
					holders[c] = append(holders[c], h.name)
				}
			})
			if err != nil && (h.name != victim || !rotten) {
				w.violate(promise1, "after a power cut, the disk of %s can't be read: %v", h.name, err)
			}
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, l := range w.ledgers() {
			for pos := history.Pos(1); pos <= l.end(); pos++ {
				e := l.at(pos)
				held := holders[copyOf{l, pos, e.ackedTwin}]
				counted := held
				if rotten || !e.first.After(lostAt) {
					counted = append(slices.DeleteFunc(slices.Clone(held), func(name string) bool { return name == victim }), victim)
				}
				scarce := len(counted) < copies || w.countDomains(counted) < domains(e)
				if before(e.acked, ackedBy.Add(1)) && scarce && !w.mayHaveExpired(e, now) {
					w.violate(promise1, "%v at %d was acknowledged at %v, but at %v only the disks of %v hold it, and not %d",
						l, pos, e.acked.Sub(w.began), now.Sub(w.began), held, copies)
					break
				}
			}
		}
	}
}

// eachOnDisk recovers a store, and visits all its records.
func (w *world) eachOnDisk(fs *vfs.MemFS, visit func(copyOf)) error {
	s, err := store.Open(store.Options{Dir: dataDir, FS: fs, Memory: 8 << 20})
	if err != nil {
		return err
	}
	defer s.Close()
	if w.hiccups { // a block that could not be read counts as damaged until a scrub has read it
		if _, err := s.Scrub(context.Background(), 0); err != nil {
			return err
		}
	}
	for _, r := range w.rooms {
		held, err := s.Room(r.name)
		if err != nil {
			return err
		}
		var wants []store.Want
		for _, log := range held.Logs {
			for _, run := range log.Runs {
				wants = append(wants, store.Want{Replica: log.Replica, Epoch: run.Epoch, From: 1, To: history.MaxPos})
			}
		}
		blocks, err := s.Read(r.name, wants, math.MaxInt)
		if err != nil {
			return err
		}
		for _, b := range blocks {
			spans, err := block.Decode(b.Data)
			if err != nil {
				return err
			}
			for _, span := range spans {
				l := r.logs[slices.Index(r.replicas, span.Replica)]
				for i := range span.Records {
					visit(copyOf{l, span.Records[i].Pos, w.identify(l, &span.Records[i])})
				}
			}
		}
	}
	return nil
}

// identify reports whether a record that was found is the twin's.
func (w *world) identify(l *ledger, r *history.Record) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	twin, sent := l.identify(r)
	if !sent {
		w.violate(promise2, "%v holds a record at %d that nobody sent", l, r.Pos)
	}
	return twin
}

// checkMissing holds what the cluster calls missing against what it had acknowledged. It needs world.mu.
func (w *world) checkMissing(l *ledger, m source.Missing, asked time.Time) {
	to := m.To
	if to == 0 {
		to = l.end()
	}
	switch {
	case m.Reason == source.Unavailable || (m.Reason == source.Chain && (l.contested || w.unreadable())):
	case m.Reason == source.Expired:
		if pos := l.lowest(m.From, to, func(e *entry) bool { return !e.acked.IsZero() && !w.mayHaveExpired(e, time.Now()) }); pos > 0 {
			w.violate(promise1, "%v at %d has expired before its time", l, pos)
		}
	default:
		if pos := l.lowest(m.From, to, func(e *entry) bool { return before(e.acked, asked) && !w.mayHaveExpired(e, time.Now()) }); pos > 0 {
			w.violate(promise1, "%v at %d was acknowledged, but %v", l, pos, m)
		}
	}
}

// readBack does as `cat` and `replay` do. It checks promise 1 as a reader sees
// it, and promise 2. It returns what it read, or nil if it was refused any of it.
func (w *world) readBack(ctx context.Context, src source.Source, l *ledger) *source.Log {
	asked := time.Now()
	room, err := inspect.Open(ctx, src, l.room.name)
	var log *timeline.Log
	if err == nil {
		log, err = room.Log(l.replica)
	}
	if err != nil {
		w.checkError(l.room, []*ledger{l}, err, asked)
		return nil
	}
	w.detail("%v, asked at %v, reads as %+v", l, asked.Sub(w.began), log.Log)

	w.mu.Lock()
	for _, m := range log.Lacks(1, log.End) {
		w.checkMissing(l, m, asked)
	}
	if log.Tail != source.Unreachable {
		w.checkMissing(l, source.Missing{Range: source.Range{Replica: l.replica, From: log.End + 1}, Reason: source.Unflushed}, asked)
	}
	w.mu.Unlock()

	if err := errors.Join(w.checkRecords(l, log, asked), w.checkReplay(ctx, l, log)); err != nil {
		w.checkError(l.room, []*ledger{l}, err, asked)
		return nil
	}
	return &log.Log
}

func (w *world) checkRecords(l *ledger, log *timeline.Log, asked time.Time) error {
	versions := map[bool]bool{}
	return inspect.Walk(log, log.Expired+1, log.End, func(found *timeline.Entry, hash history.StateHash) error {
		twin := w.identify(l, found.Record)
		w.mu.Lock()
		defer w.mu.Unlock()
		e := l.at(min(found.Pos, l.end()))
		// An acknowledgement binds the reads that begin after it. Until then the nodes may hold only the other writer's record.
		if before(e.acked, asked) && e.ackedTwin != twin && !before(e.disputed, asked) {
			w.violate(promise1, "%v at %d is not what was acknowledged at %v, but another writer's", l, found.Pos, e.acked.Sub(w.began))
		}
		if l.fork > 0 && found.Pos >= l.fork {
			versions[twin] = true
		}
		skipped := slices.ContainsFunc(w.writers, func(other *writer) bool { return other.ledger == l && other.floor >= l.fork })
		if len(versions) > 1 && len(log.Missing) == 0 && !skipped {
			w.violate(promise4, "%v passes for whole, but at %d it is a mixture of two writers", l, found.Pos)
		}
		if hash != e.hash && l.lowest(1, found.Pos, unacked) == 0 && len(log.Missing) == 0 {
			w.violate(promise2, "%v at %d has another recorded hash than its replica had", l, found.Pos)
		}
		return nil
	})
}

// checkReplay is the checker of promise 2: whichever copies a replay reads, it
// gives the hashes of a replay of what was sent.
func (w *world) checkReplay(ctx context.Context, l *ledger, log *timeline.Log) error {
	from, to := log.Expired+1, min(log.End, l.end())
	if len(log.Missing) > 0 {
		to = log.Missing[0].From - 1
	}
	w.mu.Lock()
	blind := l.lowest(1, log.Expired, unacked) > 0 // a gap may have expired
	w.mu.Unlock()
	if from > to || blind {
		return nil
	}
	want := map[history.Pos]history.StateHash{}
	perfect := Must(Must(inspect.Open(w.ctx, &l.room.perfect, l.room.name)).Log(l.replica))
	Check(inspect.Replay(perfect, from, to, replay.New(kv.Reducer{}), func(e *timeline.Entry, hash history.StateHash) error {
		want[e.Pos] = hash
		return nil
	}))
	return inspect.Replay(log, from, to, replay.New(w.sabotage.reducer()), func(e *timeline.Entry, hash history.StateHash) error {
		if hash != want[e.Pos] {
			w.violate(promise2, "a replay of %v gives another hash at %d than a replay of what was sent", l, e.Pos)
		}
		return ctx.Err()
	})
}
