package faultsim

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// mostReread is the time that nodes get to notice that read errors have passed, and a question to end.
const mostReread = 5 * time.Second

func (w *world) unreadable() bool { return time.Now().Before(w.unreadableUntil) }

// hiccup has reads of blocks fail now and then, on one node or on all. That loses nothing, so the audits forgive nothing.
func (s *spell) hiccup(lasts time.Duration) {
	hosts := []*host{s.host}
	if s.chance() {
		hosts = s.everyHost()
	}
	if len(hosts) > 1 || len(s.faults) > 1 {
		s.locked(func() { s.unreadableUntil = time.Now().Add(lasts + mostReread) })
	}
	for _, h := range hosts {
		defer h.ail(&h.drive.hiccups)()
	}
	time.Sleep(lasts)
}

// makeBlocks does as `verify` does, which leaves no record outside a block.
func (s *spell) makeBlocks() {
	operator := s.connect(adminMachine)
	defer operator.Close()
	client.AskEach(s.ctx, operator, operator.Map(), patience, protocol.Verify, protocol.None{})
}

// disturbReclaiming moves rooms away, so that the nodes rewrite their files.
func (s *spell) disturbReclaiming() {
	s.plant()
	s.linger(workTime)
	s.makeBlocks()
	if s.chance() {
		s.addNode()
	} else {
		s.move(membership.SetCopies(2))
	}
	s.hiccup(mostLag + s.lasts)
}

func (s *spell) disturbMerging() {
	s.plant()
	if s.awaitMerge() {
		s.reach("a merge meets read errors")
		s.hiccup(s.lasts)
		time.Sleep(mostLag) // for the next try
	}
}

// timed is a closed room of several runs. It has a split that only one event shows, so a range that is wrong hides it.
type timed struct {
	*spell
	name       string
	wrong, end history.Pos
}

func (s *spell) addTimedRoom() *timed {
	const runs, length, step = 2, 30, 10
	r := &timed{spell: s, name: s.room.name + "-timed", end: runs * length, wrong: history.Pos(2 + s.random.IntN(runs*length-step))}
	g := s.addGuest("g0")
	defer g.leave()
	for from := history.Pos(1); from < r.end; from += length {
		a, b := g.open(r.name, "a"), g.open(r.name, "b")
		for pos := from; pos < from+length; pos += step {
			appendEvents(a, pos, pos+step-1, r.wrong)
			appendEvents(b, pos, pos+step-1, 0)
			g.flush()
			s.makeBlocks()
		}
		Check(errors.Join(a.Close(), b.Close()))
	}
	return r
}

// checkSeek demands that a time stands for the same position, whichever nodes answer.
func (r *timed) checkSeek(ctx context.Context, src source.Source, want history.Pos) {
	if got, err := src.SeekTime(ctx, r.name, "a", guestTime(want)); err != nil {
		r.checkError(err)
	} else if r.countAnswer("a time is found"); got != want {
		r.violate(promise4, "the time of position %d of %s is found at %d", want, r.name, got)
	}
}

// checkRange asks about a range of time that has the split.
func (r *timed) checkRange(ctx context.Context, src source.Source) {
	since, until := 1+history.Pos(r.random.Uint64N(uint64(r.wrong))), r.wrong+history.Pos(r.random.Uint64N(uint64(r.end-r.wrong)))
	report, err := verdict.Bisect(ctx, src, verdict.Query{
		Room: r.name, Reducer: kv.Reducer{}, Since: verdict.Bound{Time: guestTime(since)}, Until: verdict.Bound{Time: guestTime(until).Add(time.Millisecond)},
	})
	switch {
	case err != nil:
		r.checkError(err)
	case report.Reason == source.Unavailable || report.Reason == source.Unflushed:
	case report.Culprit == nil || report.Culprit.ID == nil || report.Culprit.ID.Seq != uint64(r.wrong) || report.Culprit.Replica != "a":
		r.violate(promise3, "%s splits at %d, but from the time of %d to that of %d: %s", r.name, r.wrong, since, until, describe(report))
	default:
		r.countAnswer("split within time bounds")
	}
}

func (r *timed) checkError(err error) {
	if _, isMissing := errors.AsType[*source.MissingError](err); !isMissing && !errors.Is(err, source.ErrUnavailable) {
		r.violate(promise4, "%s: an error in place of an answer or a refusal: %v", r.name, err)
	}
}

func (r *timed) anyPos() history.Pos { return 1 + history.Pos(r.random.Uint64N(uint64(r.end))) }

// seekOverDamage has questions be the first to meet flipped bits or read errors.
func (s *spell) seekOverDamage() {
	r := s.addTimedRoom()
	if s.random.IntN(3) == 0 {
		defer s.host.ail(&s.host.drive.hiccups)()
	}
	s.lose(true)
	for range 12 {
		for range 8 {
			s.host.drive.rot(s.random, "blocks")
		}
		s.room.look(oneOf(s.random, r.checkRange, func(ctx context.Context, src source.Source) { r.checkSeek(ctx, src, r.anyPos()) }))
	}
}

// seekBesideAnEmptiedNode has readers look at the room before a node is emptied, and seek before it has heard a peer.
func (s *spell) seekBesideAnEmptiedNode() {
	r := s.addTimedRoom()
	var looked, readers sync.WaitGroup
	emptied := make(chan struct{})
	for range 16 {
		want := r.anyPos()
		looked.Add(1)
		readers.Go(func() {
			s.room.look(func(ctx context.Context, src source.Source) {
				_, _ = src.Head(ctx, r.name) // the seek looks again if this has failed
				looked.Done()
				<-emptied
			}, func(ctx context.Context, src source.Source) { r.checkSeek(ctx, src, want) })
		})
	}
	looked.Wait()
	defer s.apart(names(s.host), names(s.everyHost()...))()
	s.wipe(s.host)()
	s.linger(time.Second)
	slowness := between(s.random, 0, 20*time.Millisecond) // so that a reader turns to another node in the midst of a seek
	s.network.slow(s.host.name, slowness)
	defer s.network.slow(s.host.name, -slowness)
	close(emptied)
	readers.Wait()
	s.room.look(r.checkRange)
}
