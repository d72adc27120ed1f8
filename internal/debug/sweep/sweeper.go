package sweep

import (
	"context"
	"crypto/rand"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// Cluster is the part of client.Client that a sweeper uses.
type Cluster interface {
	Map() *cluster.Map
	EachNode(ctx context.Context, work func(context.Context, *wire.Peer))
	source.MarkWriter
	Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error)
}

// Options configure a Sweeper. Webhook and Log are optional.
type Options struct {
	Cluster Cluster
	// Visit does a bounded slice of the work on one room.
	Visit func(ctx context.Context, room string) (verdict.Swept, error)
	// TakeOver is given the handovers of rooms that are about to be visited for the first time.
	TakeOver func(room string, handover []byte)
	Reducer  string // its name, for Status
	// Webhook is told of each new split at least once. It is retried until it succeeds.
	Webhook func(context.Context, Finding) error
	Log     *slog.Logger
}

// Sweeper visits its share of the rooms as they change.
type Sweeper struct {
	options  Options
	warnings rate.Sometimes // one bad reducer can fail 60,000 rooms

	// Each lane has its own workers, so that no kind of room starves another.
	busy, quiet, backlog lane
	unannounced          chan struct{} // signalled when a split awaits the webhook

	mu        sync.Mutex
	status    Status
	rooms     map[string]*room     // those that changed lately, ours or not, and those of ours that need visits
	followers map[string]*follower // by node
	roster    []string
	owned     share
	takeovers uint64        // how often it has gained partitions
	pace      time.Duration // between visits to a quiet room
	nextFirst time.Time     // when the next listed room may have its first visit
	nextCheck time.Time     // and the next that is only checked
	stuck     int           // visits that lost their place in a lane
	reports   map[string]*report
	serial    uint64 // of the last change to reports
}

// New returns a Sweeper that is yet to Run.
func New(options Options) *Sweeper {
	if options.Log == nil {
		options.Log = slog.New(slog.DiscardHandler)
	}
	return &Sweeper{
		options:     options,
		warnings:    rate.Sometimes{First: 10, Interval: 10 * time.Second},
		busy:        newLane(busyWorkers),
		quiet:       newLane(quietWorkers),
		backlog:     newLane(backlogWorkers),
		unannounced: make(chan struct{}, 1),
		status:      Status{Name: strings.ToLower(rand.Text()[:10]), Reducer: options.Reducer, Starting: true},
		rooms:       map[string]*room{},
		followers:   map[string]*follower{},
		reports:     map[string]*report{},
		pace:        minPace,
	}
}

// Status returns the sweeper's account of itself. The gauges are up to a second old.
func (s *Sweeper) Status() Status {
	s.mu.Lock()
	status := s.status
	s.mu.Unlock()
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		status.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return status
}

// Run sweeps until ctx ends. It doesn't wait for a reducer that hangs.
func (s *Sweeper) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, l := range []*lane{&s.busy, &s.quiet, &s.backlog} {
		running.Add(l.workers)
		for range l.workers {
			go s.work(ctx, l, running.Done)
		}
	}
	if s.options.Webhook != nil {
		running.Go(func() { s.announce(ctx) })
	}
	running.Go(func() { s.options.Cluster.EachNode(ctx, s.follow) })
	for wait.For(ctx, checkInEvery) == nil {
		s.shareOut(ctx)
		s.mu.Lock()
		s.takeStock()
		s.mu.Unlock()
	}
	running.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.rooms {
		r.unschedule()
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
