package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/lab/table"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

// A kanban product runs for seven days on six servers, each a real recorder, against three nodes and a
// sweeper. An hour lasts 200 ms. Its reducer is its own: deleting a list deletes its cards and their
// comments, so an event's keys depend on the state. The week runs twice: with pod names, where a new server
// has a new name and a killed one's spool is lost, and with stable names, where both are kept.
//
//   - A rolling deploy, a server an hour: every morning. Every third has the bad build, which leaves a
//     deleted card's comments behind.
//   - A server is killed, and its boards are loaded from their stored snapshots: every evening.
//   - An idle board is unloaded, and later loaded on any three servers: every eight hours, on average.
//   - A replica drops or repeats a vote, or spoils a title: up to 0.6% of those events, by board.
//   - The product pages: two replicas with the same events have different hashes: at most every three hours
//     for a board. Half the boards page with their own hash, and half with ours.
//   - Two replicas resync from the third, right or wrong: after half the pages, and now and then.
//
// Each page gets one `bisect BOARD --hash A=H --hash B=H`, while the product goes on, as soon as both
// replicas' logs are open. Beside its real state each replica keeps the state that no fault would have given,
// and so knows which event damaged which key.

// Week is some days in the life of a kanban product, whose pages are each given to one bisect.
type Week struct {
	Program        []string // splitpoint, with the Kanban reducer
	Seed           uint64
	Days           int
	Boards         int
	Hour           time.Duration // how long one lasts, at least
	StableNames    bool          // a server keeps its name and its spool, where a pod loses both
	Registry       *table.Table  // optional; weeks on one cluster share it
	ExportMissedTo string
}

const (
	weekServers    = 6
	copiesOfABoard = 3
)

type server struct {
	name, build string
	recorder    *recorder.Recorder
	killed      atomic.Bool
	failed      error
}

// fleet is a week under way.
type fleet struct {
	Week
	cluster *Cluster
	random  *rand.Rand
	servers []*server
	started []*server // all that ever ran
	boards  []*board
	onCall  *onCall
	hour    int
}

// Run lives through the week, and fails if a page got a wrong answer, or too many got none.
func (w Week) Run(ctx context.Context, out Output, cluster *Cluster) (err error) {
	f := &fleet{Week: w, cluster: cluster, random: rand.New(rand.NewPCG(w.Seed, 0)), servers: make([]*server, weekServers)}
	f.onCall = newOnCall(ctx, w, cluster)
	defer func() {
		f.onCall.wait()
		for _, s := range f.servers {
			if s != nil {
				err = errors.Join(err, f.stop(ctx, s))
			}
		}
	}()
	for i := range f.servers {
		if err := f.start(i, goodBuild); err != nil {
			return err
		}
	}
	names := map[bool]string{false: "pod", true: "stable"}[w.StableNames]
	for i := range w.Boards {
		f.boards = append(f.boards, &board{
			name: fmt.Sprintf("%s-board-%d", names, i), random: f.random, ownHash: i%2 == 0, glitches: 0.002 * float64(i%4),
			hurt: map[string]bool{}, guilty: map[blame]bool{}, ends: map[string]history.Pos{}, pagedAt: -24, now: f.now,
		})
	}
	for ; f.hour < 24*w.Days; f.hour++ {
		end := time.Now().Add(w.Hour)
		for _, b := range f.boards {
			f.use(b)
		}
		if err := errors.Join(f.operate(ctx), wait.For(ctx, time.Until(end))); err != nil {
			return err
		}
		if f.hour%24 == 23 {
			fmt.Fprintf(out.Narration, "day %d: %d pages so far\n", f.hour/24+1, len(f.onCall.pages))
		}
	}
	events := 0
	for _, b := range f.boards {
		events += len(b.bus)
	}
	for _, s := range f.started {
		err = errors.Join(err, s.failed)
	}
	out.heading("%d days with %s names: %d boards, %d events, %d server starts", w.Days, names, w.Boards, events, len(f.started))
	return errors.Join(err, f.onCall.report(out))
}

// now is the time that records bear. It ends the week at the present, and a hole that lasts for hours isn't taken for a young one.
func (f *fleet) now() time.Time {
	return time.Now().Add(time.Duration(f.hour-24*f.Days) * time.Hour)
}

func (f *fleet) start(i int, build string) (err error) {
	s, options := &server{name: fmt.Sprintf("pod-%d", len(f.started)), build: build}, f.cluster.Recorders
	if f.StableNames {
		s.name = fmt.Sprintf("server-%d", i)
	}
	options.Spool, options.TrackCuts = filepath.Join(options.Spool, s.name), true
	if f.Registry != nil {
		options.Registry = f.Registry
	}
	if s.recorder, err = recorder.Open(options); err == nil {
		f.servers[i], f.started = s, append(f.started, s)
	}
	return err
}

func (f *fleet) stop(ctx context.Context, s *server) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.recorder.Close(ctx)
}

// operate deploys every morning, a server an hour, with the bad build every third day. Every evening it kills a server.
func (f *fleet) operate(ctx context.Context) error {
	const morning, evening = 9, 19
	hour, i := f.hour%24, f.random.IntN(weekServers)
	build, deploying := f.servers[i].build, hour >= morning && hour < morning+weekServers
	if deploying {
		i, build = hour-morning, []string{badBuild, goodBuild, goodBuild}[f.hour/24%3]
	} else if hour != evening {
		return nil
	}
	old, moved := f.servers[i], map[*board]holding{}
	for _, b := range f.boards {
		if at := slices.IndexFunc(b.copies, func(c *boardCopy) bool { return c.server == old }); at >= 0 {
			if moved[b] = b.stored; deploying {
				moved[b] = b.copies[at].unload()
			}
			b.copies = slices.Delete(b.copies, at, at+1)
		}
	}
	if f.servers[i] = nil; !deploying {
		hook.Kill(old.recorder)
		old.killed.Store(true)
	} else if err := f.stop(ctx, old); err != nil {
		return err
	}
	if err := f.start(i, build); err != nil {
		return err
	}
	for _, b := range f.boards {
		if snapshot, was := moved[b]; was {
			b.copies = append(b.copies, b.load(f.servers[i], snapshot))
		}
	}
	return nil
}

// use is an hour of a board: it may wake on any servers, be edited, be compared, and be unloaded.
func (f *fleet) use(b *board) {
	if len(b.copies) == 0 {
		if f.random.IntN(6) > 0 {
			return
		}
		for _, i := range f.random.Perm(weekServers)[:copiesOfABoard] {
			b.copies = append(b.copies, b.load(f.servers[i], b.stored))
		}
	}
	pick := func() *boardCopy { return b.copies[f.random.IntN(len(b.copies))] }
	for range f.random.IntN(40) {
		c := pick()
		c.catchUp(len(b.bus) - f.random.IntN(4))
		c.act()
	}
	for _, c := range b.copies {
		c.catchUp(len(b.bus))
	}
	if f.hour >= b.pagedAt+3 && f.onCall.compare(b) {
		b.pagedAt = f.hour
	}
	switch chosen, dice := pick(), f.random.IntN(24); {
	case dice < 3:
		for _, c := range b.copies {
			b.stored = c.unload()
		}
		b.copies = nil
	case dice < 8:
		b.stored = chosen.snapshot()
	case dice < 9 || b.pagedAt == f.hour && dice < 20: // nobody knows yet which replica is right
		for _, c := range b.copies {
			if c != chosen {
				c.restore(chosen.snapshot())
			}
		}
	}
}
