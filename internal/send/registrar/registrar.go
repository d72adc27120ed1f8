package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

const (
	// callPatience bounds one call to the registry, and retryDelay is the pause after one that has failed.
	callPatience, retryDelay = 2 * time.Second, 250 * time.Millisecond
	// tidyInterval is how often the rows of dead recorders are looked for, and failed removals are tried again.
	tidyInterval = time.Second
	// mostRemoved bounds the rows of one call.
	mostRemoved = 1024
)

// Errors that the host is told of.
var (
	ErrUnregistered    = errors.New("the run is neither in the registry nor saved on the nodes")
	ErrRegistryFails   = errors.New("the registry can't be read, so loads wait for the nodes, and a silent server bears on all rooms")
	ErrOtherGeneration = errors.New("the registry has begun a new generation, and is of no use to this recorder until it has told the nodes")
)

// Registrar is safe for concurrent use.
type Registrar struct {
	ctx       context.Context // its life
	registry  Registry
	link      *uplink.Link
	cluster   uint64 // the hash of its name
	warn      func(error)
	isFailing atomic.Bool   // the host has been told so
	id        atomic.Uint64 // a protocol.RegistryID, once a generation has been met; or between
	// nodesLostAt is when a row was last quicker than the nodes in spite of their head start, unless they have won since.
	nodesLostAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	spent   []Row         // to be removed
	pending int           // the rows that may be in the registry
	news    chan struct{} // has a value once spent has grown
}

// New returns a registrar that lives as long as the context.
func New(ctx context.Context, registry Registry, link *uplink.Link, warn func(error)) *Registrar {
	link.ExpectPromise()
	return &Registrar{ctx: ctx, registry: registry, link: link, cluster: xxh3.HashString(link.ClusterID()), warn: warn, news: make(chan struct{}, 1)}
}

// Run learns the generation, answers the nodes and removes rows, for the rest of its life.
func (r *Registrar) Run() {
	for r.ctx.Err() == nil {
		for r.id.Load() == 0 {
			if _, _, err := r.list(r.ctx, anyRoom); err != nil && wait.For(r.ctx, tidyInterval) != nil {
				return
			}
		}
		r.serve()
		r.leaveGeneration()
	}
}

// between is the id from when another generation is met until that may be promised to. No generation has it.
const between = 2

// leaveGeneration returns once nothing rests on the last promise: the nodes hold the recorder to it no more, and have each run that had a row.
func (r *Registrar) leaveGeneration() {
	if r.link.Renounce(r.ctx) != nil {
		return
	}
	anyRowIsNeeded := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.pending > len(r.spent)
	}
	for anyRowIsNeeded() {
		if wait.For(r.ctx, headStart) != nil {
			return
		}
	}
	r.id.Store(0)
}

// serve lasts as long as the generation.
func (r *Registrar) serve() {
	id := r.id.Load()
	if id == between {
		return
	}
	r.link.Promise(protocol.RegistryID(id))
	ctx, stop := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { r.link.OfferRegistry(ctx, protocol.RegistryID(id), r.read) })
	for inherited := 0; r.ctx.Err() == nil && r.id.Load() == id; {
		if h := r.link.Heritage.Load(); h != nil && len(h.Sent) > inherited && r.removeRowsOf(h.Sent[inherited:]) == nil {
			inherited = len(h.Sent)
		}
		news := r.news
		if r.removeSpent() != nil {
			news = nil
		}
		select {
		case <-news:
		case <-time.After(tidyInterval):
		case <-r.ctx.Done():
		}
	}
}

// anyRoom is listed to learn the generation.
const anyRoom = "splitpoint"

// meet takes up a generation if there is none. It fails for any other, and ends the present one.
func (r *Registrar) meet(generation string) error {
	if generation == "" {
		return errors.New("the registry has no generation")
	}
	id := uint64(IDOf(generation))
	if r.id.CompareAndSwap(0, id); r.id.Load() == id {
		return nil
	}
	if r.id.Swap(between) != between {
		r.warn(ErrOtherGeneration)
	}
	return ErrOtherGeneration
}

func (r *Registrar) list(ctx context.Context, room string) (generation string, _ []Row, _ error) {
	call, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	generation, rows, err := r.registry.List(call, room)
	if ctx.Err() == nil && !r.isFailing.Swap(err != nil) && err != nil {
		r.warn(fmt.Errorf("%w: %w", ErrRegistryFails, err))
	}
	if err != nil {
		return "", nil, err
	}
	return generation, slices.DeleteFunc(rows, func(row Row) bool { return isOfOtherCluster(row, r.cluster) }), r.meet(generation)
}

// read is list for a node. A row that it can't read may be any run, so then it fails.
func (r *Registrar) read(ctx context.Context, room string) (protocol.RegistryAnswer, error) {
	generation, rows, err := r.list(ctx, room)
	decoded := make([]protocol.Row, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		decoded[i], err = decode(rows[i])
	}
	return protocol.RegistryAnswer{Rows: decoded, Registry: IDOf(generation), Continues: continuedBy(generation)}, err
}

// removeRowsOf is for dead recorders' spools that are all sent.
func (r *Registrar) removeRowsOf(spools []uint64) error {
	_, rows, err := r.list(r.ctx, "")
	if err != nil {
		return err
	}
	return r.remove(slices.DeleteFunc(rows, func(row Row) bool {
		decoded, err := decode(row)
		return err != nil || !slices.Contains(spools, decoded.Spool)
	}))
}

func (r *Registrar) remove(rows []Row) error {
	for batch := range slices.Chunk(rows, mostRemoved) {
		ctx, cancel := context.WithTimeout(r.ctx, callPatience)
		err := r.registry.Remove(ctx, batch)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// mostSpent bounds the memory of a registry that stays down. A row that is left behind changes no answer while the nodes have its run.
const mostSpent = 1 << 15

func (r *Registrar) spend(row Row) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.spent) == mostSpent {
		r.pending--
		return
	}
	r.spent = append(r.spent, row)
	select {
	case r.news <- struct{}{}:
	default:
	}
}

func (r *Registrar) removeSpent() error {
	r.mu.Lock()
	rows := r.spent[:len(r.spent):len(r.spent)]
	r.mu.Unlock()
	if err := r.remove(rows); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spent, r.pending = r.spent[len(rows):], r.pending-len(rows)
	return nil
}

// Linger gives the last rows a moment to be removed, once all runs are saved.
func (r *Registrar) Linger(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, retryDelay)
	defer cancel()
	isTidy := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.pending == 0
	}
	for !isTidy() && wait.For(ctx, time.Millisecond) == nil {
	}
}
