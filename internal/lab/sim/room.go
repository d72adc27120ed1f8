package sim

import (
	"container/heap"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// Emit takes a replica's next record, which is valid only during the call.
type Emit func(replica int, record *history.Record) error

// Room is one simulated room. Drive it once, by Run, Play or Advance.
type Room struct {
	config   Config
	network  *network
	replicas []replica
	truth    *Truth
}

// NewRoom checks a config, and returns the room before its first event.
func NewRoom(config Config) (*Room, error) {
	room := &Room{config: config.withDefaults()}
	c := &room.config
	if err := c.validate(); err != nil {
		return nil, err
	}
	room.truth = newTruth(c)
	room.network = newNetwork(c, room.truth)
	room.replicas = make([]replica, c.Replicas)
	for i := range room.replicas {
		room.replicas[i] = replica{
			index: i, config: c, truth: room.truth, start: c.Start.UnixNano(),
			zipf: &room.network.zipf,
		}
		if len(c.Lives) > 0 {
			room.replicas[i].cut = history.NewCut(new(history.Origins))
		}
	}
	return room, nil
}

// Name is the room's name.
func (room *Room) Name() string { return room.config.Room }

// Replicas lists the replicas' names.
func (room *Room) Replicas() []string { return room.truth.Replicas }

// Truth says what has happened so far. The room must not be running.
func (room *Room) Truth() *Truth {
	t := room.truth
	t.Events, t.Ends, t.StateBytes = room.network.born, nil, 0
	for r := range room.replicas {
		t.Ends = append(t.Ends, room.network.peers[r].pos)
	}
	for c := range room.replicas[0].state.all() {
		t.StateBytes += int64(len(c.text))
	}
	return t
}

// State yields the keys and values that a replica really holds. The room must not be running.
func (room *Room) State(replica int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for c := range room.replicas[replica].state.all() {
			if len(c.value()) > 0 && !yield(c.key(), c.value()) {
				return
			}
		}
	}
}

// Run generates the whole room as fast as it can. Each replica emits on a
// goroutine of its own, and none gets more than some thousand records ahead.
func (room *Room) Run(ctx context.Context, emit Emit) error {
	const batch = 16 << 10
	n := room.network
	var steps []step
	for n.advance(never, batch); len(n.steps) > 0; {
		steps, n.steps = n.steps, steps[:0]
		var group errgroup.Group
		for i := range room.replicas {
			group.Go(func() error { return room.replicas[i].doOwn(steps, emit) })
		}
		n.advance(never, batch)
		if err := group.Wait(); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// workbench is the memory that driving a room needs only meanwhile.
type workbench struct {
	scratch
	steps []step
	_     [64]byte // keeps two goroutines' out of one cache line
}

var workbenches = sync.Pool{New: func() any { return new(workbench) }}

// doOwn does the replica's share of steps. After an error it goes on in
// silence, since another replica may be waiting for its snapshot.
func (r *replica) doOwn(steps []step, emit Emit) (failure error) {
	w := workbenches.Get().(*workbench)
	defer workbenches.Put(w)
	const ahead = 96
	for i := range steps {
		if i%ahead == 0 {
			r.warm(steps[i:min(i+ahead, len(steps))])
		}
		if steps[i].replica == r.index {
			if err := r.do(&steps[i], &w.scratch, emit); err != nil {
				failure, emit = err, func(int, *history.Record) error { return nil }
			}
		}
	}
	return failure
}

// Next says when, in simulated time since Config.Start, the room next has something to do, if ever.
func (room *Room) Next() (at time.Duration, ok bool) {
	at = room.network.nextStep()
	return at, at != never
}

// Advance does all that is due up to a moment, on the caller's goroutine.
func (room *Room) Advance(to time.Duration, emit Emit) error {
	const batch = 64
	n, w := room.network, workbenches.Get().(*workbench)
	n.steps = w.steps[:0]
	defer func() {
		w.steps, n.steps = n.steps, nil
		workbenches.Put(w)
	}()
	for n.advance(to, batch); len(n.steps) > 0; n.advance(to, batch) {
		for i := range n.steps {
			if err := room.replicas[n.steps[i].replica].do(&n.steps[i], &w.scratch, emit); err != nil {
				return err
			}
		}
		n.steps = n.steps[:0]
	}
	return nil
}

// Generate runs a small room, and returns each replica's log and the truth.
func Generate(config Config) ([][]history.Record, *Truth, error) {
	room, err := NewRoom(config)
	if err != nil {
		return nil, nil, err
	}
	logs := make([][]history.Record, len(room.replicas))
	var content []byte
	err = room.Advance(never, func(replica int, r *history.Record) error {
		kept := history.Record{Pos: r.Pos}
		content = r.AppendContent(content[:0])
		err := kept.ReadContent(slices.Clone(content))
		logs[replica] = append(logs[replica], kept)
		return err
	})
	return logs, room.Truth(), err
}

// Track is a room, and where its records go.
type Track struct {
	Room *Room
	Emit Emit
}

// Play interleaves rooms by simulated time on the caller's goroutine, until
// they end or ctx does. Simulated time runs at speed times the real one, or as
// fast as it can if speed is zero. For more cores, share the rooms out.
func Play(ctx context.Context, tracks []Track, speed float64) error {
	const tick = 2 * time.Millisecond // the least sleep, and how far a room may run ahead of the others
	queue := make(agenda, len(tracks))
	for i := range tracks {
		queue[i] = appointment{tracks[i].Room.network.nextStep(), &tracks[i]}
	}
	heap.Init(&queue)
	began := time.Now()
	for len(queue) > 0 && queue[0].at != never && ctx.Err() == nil {
		now := queue[0].at + tick
		if speed > 0 {
			now = time.Duration(float64(time.Since(began)) * speed)
		}
		if queue[0].at > now {
			time.Sleep(tick)
		}
		// A player that has fallen behind catches up a little at a time, in all rooms alike.
		for now = min(now, queue[0].at+50*tick); queue[0].at <= now; heap.Fix(&queue, 0) {
			track := queue[0].track
			if err := track.Room.Advance(now, track.Emit); err != nil {
				return err
			}
			queue[0].at = track.Room.network.nextStep()
		}
	}
	return ctx.Err()
}

type appointment struct {
	at    time.Duration
	track *Track
}

// agenda is a heap of fixed size.
type agenda []appointment

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (agenda) Push(any)             { panic("sim: the agenda never grows") }
func (agenda) Pop() any             { panic("sim: the agenda never shrinks") }
