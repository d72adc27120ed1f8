package faultsim

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// restartServer kills a recorder, and starts another after any harm to its spool.
func (s *spell) restartServer(server *server, harm func()) {
	if !server.kill() {
		return
	}
	s.note("%s is killed", server.name)
	if harm != nil {
		harm()
	}
	time.Sleep(s.lasts)
	s.note("%s starts again", server.name)
	server.restart(s.random, harm == nil)
}

// fillSpool may cut a server off for a while, so that it has more to lose.
func (s *spell) fillSpool(server *server) (mend func()) {
	if s.chance() {
		return func() {}
	}
	mend = s.network.cut(isolating(server.name)...)
	time.Sleep(between(s.random, 0, 2*time.Second))
	return mend
}

func (s *spell) loseSpool() {
	server := s.server()
	defer s.fillSpool(server)()
	s.restartServer(server, func() { Check(os.RemoveAll(server.spool)) })
}

func (s *spell) tearSpool() {
	server := s.server()
	defer s.fillSpool(server)()
	written := server.spoolFiles()
	time.Sleep(between(s.random, 0, 2*time.Second))
	running, stoppedFirst := server.spoolFiles(), s.randomFor(fmt.Sprint("power cut at ", s.at)).IntN(2) == 0
	s.restartServer(server, func() {
		// Stopping a recorder writes out where its spool ends, which only a power cut just afterwards may keep.
		if s.locked(func() { server.endNoted = stoppedFirst }); stoppedFirst {
			running = server.spoolFiles()
		}
		server.tearSpool(s.random, written, running)
	})
}

// movable picks a log with one writer, and another server. It needs world.mu.
func (s *spell) movable() (*writer, *server) {
	w := oneOf(s.random, s.writers...)
	if w.server == nil || w.server.recorder == nil || w.contested {
		return nil, nil
	}
	return w, s.servers[(1+slices.Index(s.servers, w.server))%len(s.servers)]
}

// moveLog closes a log, and continues it elsewhere once that is saved or patience runs out.
func (s *spell) moveLog() {
	s.mu.Lock()
	w, to := s.movable()
	if w == nil {
		s.mu.Unlock()
		return
	}
	s.note("%v leaves %s for %s", w.ledger, w.server.name, to.name)
	w.close()
	from := w.server
	w.server, w.tailsOn = nil, append(w.tailsOn, from)
	s.mu.Unlock()

	ctx, cancel := context.WithTimeout(s.ctx, s.lasts*time.Duration(s.random.IntN(2)))
	defer cancel()
	err := from.flush(ctx)

	s.mu.Lock()
	defer s.mu.Unlock()
	if w.server = to; err == nil {
		w.tailsOn = slices.DeleteFunc(w.tailsOn, func(other *server) bool { return other == from })
	}
	s.note("%v is on %s (its tail is saved: %v)", w.ledger, to.name, err == nil)
}

// addTwin starts a second copy of a replica, whose history parts from the first one's.
func (s *spell) addTwin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w, to := s.movable(); w != nil {
		w.contested, w.fork = true, w.highest(func(e *entry) bool { return !e.first.IsZero() })+1
		s.writers = append(s.writers, &writer{
			ledger: w.ledger, server: to, twin: true, closes: w.closes,
			next: max(w.saved, w.floor) + 1, saved: w.saved, floor: w.floor,
		})
		s.note("%v has a twin on %s, from %d", w.ledger, to.name, w.fork)
	}
}
