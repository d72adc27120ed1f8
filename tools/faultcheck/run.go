package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"

	"example.com/splitpoint/recorder"
	"example.com/splitpoint/registry/postgres"
)

const (
	roundTime = 50 * time.Millisecond
	patience  = 2 * time.Minute // for any one command, or recorder's close
	listEvery = 500 * time.Millisecond
	askers    = 6
	// startUp is for a registered recorder that will fall silent. One that does so as it starts bears on all rooms.
	startUp = 3 * time.Second
)

type options struct {
	program, cluster string
	registry         string
	seed             uint64
	every, cutOff    time.Duration
	rounds           int
}

// The lengths have no common factor, so every plant meets every writer.
var (
	plants  = []string{healthy, misapplied, gap, order, healed, skipped, duplicate}
	writers = []string{live, piped, cutOff, live, resumed, live, silent, live}
)

// probe is one run.
type probe struct {
	options
	log    *logWriter
	spools string
	table  recorder.Registry // or nil
	ending chan struct{}     // closed when the writing should end

	recorders map[string]*recorder.Recorder // by replica, as if each were a server
	working   sync.WaitGroup
	listed    map[lead]bool // by any call so far

	mu    sync.Mutex
	rooms []*room
}

// run writes and asks until enough fires, and then reads everything back.
func run(ctx context.Context, o options, enough <-chan time.Time, path string) (err error) {
	if o.rounds < 6 || o.every <= 0 {
		return errors.New("a room needs 6 rounds or more, and the time between rooms must be positive")
	}
	p := &probe{options: o, ending: make(chan struct{}), recorders: map[string]*recorder.Recorder{}, listed: map[lead]bool{}}
	if p.spools, err = os.MkdirTemp("", "faultcheck"); err != nil {
		return err
	}
	defer os.RemoveAll(p.spools)
	if o.registry != "" {
		db, err := sql.Open("pgx", o.registry)
		if err != nil {
			return err
		}
		defer db.Close()
		p.table = postgres.New(db)
	}
	if p.log, err = createLog(path); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.log.close(), ctx.Err()) }()
	if p.table != nil { // a registry that no server is left to read rightly refuses, so one that holds no room outlasts the reading back
		idle, err := p.openRecorder(nil)
		if err != nil {
			return err
		}
		defer p.closeRecorder(ctx, idle)
	}
	for _, replica := range []string{"a", "b", "c", "d", "e"} {
		if p.recorders[replica], err = p.openRecorder(nil); err != nil {
			break
		}
	}
	if err == nil {
		p.writeAndAsk(ctx, enough)
		p.endSilences(ctx)
		p.awaitHeldSkips(ctx)
	}
	for _, r := range p.recorders {
		if r != nil {
			p.closeRecorder(ctx, r)
		}
	}
	p.readBack(ctx)
	return err
}

func (p *probe) writeAndAsk(ctx context.Context, enough <-chan time.Time) {
	defer p.working.Wait()
	defer close(p.ending)
	random := rand.New(rand.NewPCG(p.seed, 0))
	ticker := time.NewTicker(p.every)
	defer ticker.Stop()
	p.working.Go(func() { p.keepListing(ctx) })
	for i := 0; ; i++ {
		plant, writer, rounds := plants[i%len(plants)], writers[i%len(writers)], p.rounds
		if writer == live && i%5 == 0 {
			rounds *= 10 // so that some logs live through several faults
		}
		r := generate(fmt.Sprint(p.prefix(), i), plant, writer, rounds, random)
		// With no opening restore, such a log may have begun late, so a skip in it is rightly refused.
		r.truth.Automatic = writer == live && i%3 == 0 && plant != gap && plant != skipped
		r.truth.Registered = p.table != nil
		r.truth.Moves = r.truth.Registered && writer == cutOff && i/len(writers)%2 == 1
		p.log.add(entry{Room: r.name, Truth: &r.truth})
		p.mu.Lock()
		p.rooms = append(p.rooms, r)
		p.mu.Unlock()
		p.working.Go(func() { p.failed(r.name, p.write(ctx, r)) })
		if i < askers {
			p.working.Go(func() { p.keepAsking(ctx, rand.New(rand.NewPCG(p.seed, uint64(i+1)))) })
		}
		select {
		case <-ticker.C:
		case <-enough:
			return
		case <-ctx.Done():
			return
		}
	}
}

// prefix is that of all the run's rooms.
func (p *probe) prefix() string { return fmt.Sprintf("faultcheck/%d/", p.seed) }

// pause waits, and says whether to go on.
func (p *probe) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-p.ending:
		return false
	}
}

func (p *probe) failed(room string, err error) {
	if err != nil {
		p.log.add(entry{Room: room, Failure: err.Error()})
	}
}
