package faultsim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

// server is a machine with replicas and a recorder. It is guarded by world.mu.
type server struct {
	*world
	name  string
	spool string
	clock clock

	recorder *recorder.Recorder // nil while it is down
	running  *process
	onSaved  map[*recorder.Log]func(history.Pos)
	torn     bool            // its spool has been through a power cut
	endNoted bool            // its last recorder had been stopped by then
	owners   map[string]life // of the files in its spool, as its last recorder was killed
	life     life
}

// life is one recorder, as the nodes know it.
type life struct {
	server string
	since  int64
}

// writer is a replica that feeds its log to a server's recorder.
type writer struct {
	*ledger
	server  *server // nil while it moves, and once it has given up
	twin    bool
	tailsOn []*server // those that it left before they had saved all
	closes  bool      // when it has no more; otherwise it idles

	log    *recorder.Log
	run    *run
	next   history.Pos
	saved  history.Pos
	floor  history.Pos // it sends nothing again up to here, since that may be a gap by now
	closed bool        // and the news of it is saved, or in an intact spool
}

// run is what one recorder.Log has accepted and not yet acknowledged.
type run struct {
	writer  *writer
	waiting []history.Pos
}

// start needs world.mu.
func (s *server) start() {
	p := &process{machine: s.name}
	s.running, s.onSaved = p, map[*recorder.Log]func(history.Pos){}
	s.life = life{s.name, time.Now().UnixNano()}
	alive := func(f func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !p.dead.Load() {
			f()
		}
	}
	s.recorder = Must(hook.Open(s.sabotage.destination(s.meddled(s.destination(p))), recorder.Options{
		Name: s.name, Spool: s.spool, SpoolBytes: s.spoolBytes, CheckpointInterval: s.checkpointInterval(), Now: s.clock.now,
		OnSaved: func(log *recorder.Log, pos history.Pos) {
			alive(func() {
				p.noteSaved()
				s.onSaved[log](pos)
			})
		},
		OnError: func(err error) { alive(func() { s.failed(err) }) },
	}))
}

func (s *server) acknowledged(r *run, pos history.Pos) {
	w := r.writer
	w.saved = max(w.saved, pos)
	for ; len(r.waiting) > 0 && r.waiting[0] <= pos; r.waiting = r.waiting[1:] {
		e, twin := w.at(r.waiting[0]), w.twin && r.waiting[0] >= w.fork
		if e.acked.IsZero() {
			e.acked, e.ackedTwin, e.owed = time.Now(), twin, true
			s.tally.Acknowledged++
		} else if e.ackedTwin != twin && e.disputed.IsZero() {
			s.tally.Forks++
			e.disputed = time.Now()
		}
	}
	s.detail("%s has saved %v up to %d", s.name, w.ledger, pos)
	s.auditIfDue()
}

func (s *server) failed(err error) {
	s.note("%s reports: %v", s.name, err)
	failure, _ := errors.AsType[*recorder.Error](err)
	expected := slices.ContainsFunc(s.writers, func(w *writer) bool {
		if w.room.name != failure.Room || w.replica != failure.Replica {
			return false
		}
		if errors.Is(err, recorder.ErrExpired) && s.mayHaveExpired(w.at(failure.Pos), time.Now()) { // it was sent again, and can't be compared
			return true
		}
		// A power cut may take a record and spare a later one, which makes it a gap before it can be sent again.
		if errors.Is(err, recorder.ErrInGap) && w.at(failure.Pos).torn && unacked(w.at(failure.Pos)) {
			w.at(failure.Pos).inGap = true
			return true
		}
		return w.contested
	})
	// A lone copy lapses on a node that is full for a whole retention.
	for _, room := range s.liveRooms {
		for _, r := range room.replicas {
			isLone := func(record *liveRecord) bool { return record.acked.IsZero() && s.tooOld(record.offered, time.Now()) }
			if s.crowded && errors.Is(err, recorder.ErrExpired) && room.name == failure.Room && r.name == failure.Replica {
				expected = expected || slices.ContainsFunc(r.records, isLone)
			}
		}
	}
	if !expected && (failure.Room != erasedRoom || !errors.Is(err, recorder.ErrErased)) && (!failure.Recovered || !s.torn) {
		s.violate(liveness, "%s fails a log that has no other writer: %v", s.name, err)
	}
}

// kill reports false if the server is down already.
func (s *server) kill() bool {
	s.mu.Lock()
	dying := s.recorder
	if s.recorder = nil; dying != nil {
		s.network.kill(s.running)
	}
	for _, w := range s.own() {
		w.log = nil
	}
	for _, r := range s.liveOn(s) {
		r.log = nil
	}
	s.mu.Unlock()
	if dying != nil {
		hook.Kill(dying)
		s.noteOwners()
	}
	return dying != nil
}

func (s *server) noteOwners() {
	s.mu.Lock()
	defer s.mu.Unlock()
	owners := map[string]life{fmt.Sprint(s.life): s.life}         // an idle one has no file
	if !before(s.running.firstSaved, time.Now().Add(-patience)) { // only the folder may know yet which spools it has sent
		maps.Copy(owners, s.owners)
	}
	for name := range s.spoolFiles() {
		owners[name] = cmp.Or(s.owners[name], s.life)
	}
	s.owners = owners
}

// own needs world.mu.
func (s *server) own() []*writer {
	return slices.DeleteFunc(slices.Clone(s.writers), func(w *writer) bool { return w.server != s })
}

// restart has each replica either go on, or send again what wasn't acknowledged, and a little more.
func (s *server) restart(random *rand.Rand, spoolIntact bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.own() {
		if !spoolIntact {
			w.writeOff()
			w.closed = false
		}
		if random.IntN(2) == 0 || w.fork > 0 {
			w.rewind(history.Pos(random.IntN(3)))
		} else if !spoolIntact {
			w.floor = w.next - 1
		}
	}
	if !spoolIntact {
		s.harmed = slices.AppendSeq(s.harmed, maps.Values(s.owners))
		for _, w := range s.writers {
			w.contested = w.contested || slices.Contains(w.tailsOn, s)
		}
		for _, run := range s.runsOn(s) {
			run.lost, run.endless = time.Now(), !run.closed && run.process == s.running && !s.endNoted
		}
	}
	s.endNoted = false
	s.start()
	for _, r := range s.liveOn(s) {
		r.restarted()
	}
}

// flush waits until all that the recorder has accepted is saved.
func (s *server) flush(ctx context.Context) error {
	s.mu.Lock()
	running, succeeded := s.recorder, s.flushed()
	s.mu.Unlock()
	if running == nil {
		return recorder.ErrClosed
	}
	err := running.Flush(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.recorder == running {
		succeeded()
	}
	return err
}

func (w *writer) rewind(overlap history.Pos) {
	if from := max(w.floor, w.saved-min(w.saved, overlap)) + 1; from < w.next {
		w.next, w.closed = from, false
	}
}

// spoolFiles returns the spool's files as they are now.
func (s *server) spoolFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, name := range Must(filepath.Glob(filepath.Join(s.spool, "*"))) {
		files[name], _ = os.ReadFile(name) // the recorder may just have deleted it
	}
	return files
}

// tearSpool takes some of the spool's pages back to what was last written out.
func (s *server) tearSpool(random *rand.Rand, written, running map[string][]byte) {
	const page = 4096
	lost := false
	for name, content := range s.spoolFiles() {
		intact, old := slices.Clone(content), append(written[name], make([]byte, len(content))...)
		copy(content, append(running[name], make([]byte, len(content))...))
		for at := 0; at < len(content); at += page {
			if random.IntN(2) == 0 {
				copy(content[at:min(at+page, len(content))], old[at:])
			}
		}
		lost = lost || !slices.Equal(content, intact)
		Check(os.WriteFile(name, content, 0o600))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.torn = true; lost {
		s.markTorn()
	}
}

// markTorn notes which records may be lost while later ones are kept. It needs world.mu.
func (s *server) markTorn() {
	unsaved := func(e *entry) bool { return e.accepted && unacked(e) }
	for _, w := range s.own() {
		for pos := w.highest(unsaved); pos > 1; pos-- {
			w.at(pos - 1).torn = w.at(pos-1).torn || unsaved(w.at(pos-1))
		}
	}
}

// feed gives the recorder the records that are due. It needs world.mu.
func (w *writer) feed(now time.Duration) {
	s := w.server
	if s == nil || s.recorder == nil {
		return
	}
	for ; w.next <= w.end() && w.at(w.next).due <= now; w.next++ {
		if w.log == nil {
			var err error
			if w.log, err = s.recorder.Log(w.room.name, w.replica, w.room.replicas...); err != nil {
				w.stumble(err)
				return
			}
			w.openings++
			r := &run{writer: w}
			w.run, w.closed, s.onSaved[w.log] = r, false, func(pos history.Pos) { s.acknowledged(r, pos) }
		}
		e := w.at(w.next)
		if e.last = time.Now(); e.first.IsZero() {
			e.first = e.last
		}
		switch err := w.log.AppendRecord(w.version(w.next, w.twin)); {
		case err == nil:
			e.accepted, e.owed, e.taker = true, true, s.running
			w.run.waiting = append(w.run.waiting, w.next)
		case errors.Is(err, recorder.ErrSpoolFull):
			s.detail("%s has no room for %v at %d", s.name, w.ledger, w.next)
			w.floor = max(w.floor, w.next)
			s.tally.Dropped++
		default:
			w.stumble(err)
			return
		}
	}
	if w.next > w.end() && w.closes {
		w.close()
	}
}

// stumble opens a failed log anew, unless it is known to have a twin.
func (w *writer) stumble(err error) {
	if w.log = nil; w.fork > 0 {
		w.server = nil
	} else if errors.Is(err, recorder.ErrFenced) {
		w.rewind(0)
	} else {
		w.floor = w.next - 1
	}
}

func (w *writer) close() {
	if w.log != nil {
		w.server.detail("%s closes %v at %d", w.server.name, w.ledger, w.next-1)
		w.closed, w.closedAt = w.log.Close() == nil, append(w.closedAt, w.next-1)
		w.log = nil
	}
}
