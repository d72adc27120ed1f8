package sweep

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/places"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/cluster/wire/wiretest"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// world is some nodes with real Boards, on a fake clock, over rooms that are only counters.
type world struct {
	t       *testing.T
	network wiretest.Network
	admin   *cluster.Config
	nodes   []*cluster.Config
	stop    []func()
	// alertmanagers, if there are any, take the place of the webhook.
	alertmanagers []Receiver
	hooks         []*hook  // of alertmanagers, if they can be asked
	streams       *streams // if the nodes have any
	webhook       string   // the digest of the next sweeper's

	mu          sync.Mutex
	serial      uint64
	rooms       map[string]*counters
	marks       map[string]source.Mark
	places      map[int][]byte        // by node
	storesFeeds bool                  // cursors hold through a node's restart
	asked       []string              // the rooms that someone asks about
	posts       [][]Finding           // as the webhook took them
	hook        func([]Finding) error // what it does first
	groups      bool                  // it takes groups
	down        bool                  // visits fail
	ledgersDown bool
	delay       time.Duration // that a visit waits for nodes
	answerAfter time.Duration // the webhook has taken a post
	cores       chan struct{} // if set, a visit takes one for its time
}

type counters struct {
	serial        uint64
	events, swept uint64 // three to an event, as with three replicas
	splitsAt      []uint64
	found         visit.Swept // the rest of what a visit finds
	failure       error
	milestone     time.Time
	visits        map[*Sweeper]int
	trouble       func() // runs in each visit
}

const slice = 12000 // events in a visit

func withWorld(t *testing.T, test func(*world)) { withNodes(t, 3, test) }

func withNodes(t *testing.T, nodes int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, stop: make([]func(), nodes), rooms: map[string]*counters{}, marks: map[string]source.Mark{}, places: map[int][]byte{}}
		var first cluster.Map
		for i := range w.stop {
			first.Nodes = append(first.Nodes, cluster.Node{Name: fmt.Sprint("n", i), Addr: fmt.Sprintf("n%d:1", i)})
		}
		var err error
		if w.admin, w.nodes, err = cluster.Create(&first); err != nil {
			t.Fatal(err)
		}
		for i := range w.stop {
			w.startNode(i)
		}
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for visits that outlive their sweeper
		test(w)
	})
}

func (w *world) startNode(i int) {
	view := cluster.NewView(w.nodes[i])
	server, board := wire.NewServer(view, nil), NewBoard(view)
	f := feed{w, board.life, i}
	board.Register(server, f)
	places.NewKeeper(f, view).Register(server)
	protocol.Stream.Handle(server, f.stream)
	w.stop[i] = w.network.Serve(w.t, w.admin.Map.Nodes[i].Addr, server.Serve)
}

type feed struct {
	*world
	life uint64
	node int
}

func (f feed) Changed(since protocol.Cursor) (rooms []string, _ protocol.Cursor, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, r := range f.rooms {
		if !f.reaches(since) || r.serial > since.Serial {
			rooms = append(rooms, name)
		}
	}
	return rooms, protocol.Cursor{Life: f.life, Serial: f.serial}, nil
}

func (f feed) Busy() (rooms []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, r := range f.rooms {
		if time.Since(r.milestone) < 3*time.Second {
			rooms = append(rooms, name)
		}
	}
	return rooms
}

// change edits a room, and puts it in the feed.
func (w *world) change(name string, edit func(*counters)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.rooms[name] == nil {
		w.rooms[name] = &counters{visits: map[*Sweeper]int{}}
	}
	w.serial++
	w.rooms[name].serial = w.serial
	edit(w.rooms[name])
}

func (w *world) write(name string, events uint64) {
	w.change(name, func(r *counters) {
		if r.events/3072 != (r.events+events)/3072 { // 1,024 positions, for three pairs
			r.milestone = time.Now()
		}
		r.events += events
	})
}

func (w *world) split(name string) {
	w.change(name, func(r *counters) { r.events++; r.splitsAt = append(r.splitsAt, r.events) })
}

func (w *world) room(name string) counters {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := *w.rooms[name]
	r.visits = maps.Clone(r.visits)
	return r
}

// fakeMarks is a real client, but for marks.
type fakeMarks struct {
	*client.Client
	w *world
}

func (f fakeMarks) Mark(_ context.Context, room, key string, _ uint64) (source.Mark, error) {
	f.w.mu.Lock()
	defer f.w.mu.Unlock()
	if f.w.ledgersDown {
		return source.Mark{}, source.ErrUnavailable
	}
	return f.w.marks[room+"/"+key], nil
}

func (f fakeMarks) PutMarks(_ context.Context, room string, marks []source.Mark) error {
	f.w.mu.Lock()
	defer f.w.mu.Unlock()
	for _, mark := range marks {
		f.w.marks[room+"/"+mark.Key] = mark
	}
	return nil
}

func (f fakeMarks) SaveMark(ctx context.Context, room string, mark source.Mark) (bool, error) {
	return true, f.PutMarks(ctx, room, []source.Mark{mark})
}

func (w *world) connect() *wire.Client {
	return wire.NewClient(cluster.NewView(w.admin), wire.ClientOptions{Dial: w.network.Dial})
}

// startSweeper returns a way to end it without a word, as a crash or a pause does.
func (w *world) startSweeper() (s *Sweeper, crash func()) {
	s, crash, _ = w.startStoppable()
	return s, crash
}

func (w *world) startStoppable() (s *Sweeper, crash, stop func()) { return w.startOn(w.connect()) }

func (w *world) startOn(connection *wire.Client) (s *Sweeper, crash, stop func()) {
	nodes := client.New(connection)
	s = New(Options{
		Cluster: fakeMarks{nodes, w},
		Prefix:  connection.View().Config().Prefix,
		Visit: func(_ context.Context, name string, _ visit.Brief) (visit.Swept, error) {
			w.mu.Lock()
			down := w.down
			w.mu.Unlock()
			if down {
				return visit.Swept{}, source.ErrUnavailable
			}
			return w.visit(s, name)
		},
		Delivery: w.delivery(), Watcher: w.streams.watcher(), StreamFrom: 10,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	crash = func() {
		nodes.Close()
		stop()
	}
	w.t.Cleanup(crash)
	return s, crash, stop
}

func (w *world) delivery() Delivery {
	if w.alertmanagers != nil {
		return Delivery{Receivers: w.alertmanagers, Groups: true, Repeats: true, hooks: w.hooks}
	}
	return Delivery{Receivers: []Receiver{w.receive}, Groups: w.groups, digest: w.webhook}
}

func (w *world) receive(ctx context.Context, post []Finding) error {
	if w.hook != nil {
		if err := w.hook(post); err != nil {
			return err
		}
	}
	w.mu.Lock()
	w.posts = append(w.posts, post)
	w.mu.Unlock()
	if w.answerAfter > 0 {
		return wait.For(ctx, w.answerAfter)
	}
	return nil
}

func (w *world) visit(by *Sweeper, name string) (visit.Swept, error) {
	if trouble := w.room(name).trouble; trouble != nil {
		trouble()
	}
	w.mu.Lock()
	r := w.rooms[name]
	events := min(r.events-r.swept, slice)
	r.swept += events
	r.visits[by]++
	swept := r.found
	swept.Examined, swept.Behind, swept.Splits = int64(r.swept/3-(r.swept-events)/3), r.swept < r.events, slices.Clone(swept.Splits)
	for _, seq := range r.splitsAt {
		if r.swept >= seq {
			swept.Splits = append(swept.Splits, &report.Culprit{Kind: report.Misapplied, ID: &history.ID{Origin: "a", Seq: seq}, Replica: "b"})
		}
	}
	if (len(swept.Splits) == 0 || w.streams.listsAll()) && !swept.Behind && !swept.Again && w.streams != nil {
		swept.Clear = true
	}
	cores, delay, failure := w.cores, w.delay, r.failure
	w.mu.Unlock()
	time.Sleep(delay)
	if cores != nil {
		cores <- struct{}{}
		defer func() { <-cores }()
	}
	time.Sleep(time.Millisecond + time.Duration(events)*time.Second/slice/10)
	return swept, failure
}

// wantPosted takes each split as its room and its event.
func (w *world) wantPosted(want ...string) {
	w.t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	var got []string
	for _, f := range slices.Concat(w.posts...) {
		got = append(got, f.Room+" "+f.ID)
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		w.t.Fatalf("posted %d splits, want %d: %q", len(got), len(want), got[:min(len(got), 10)])
	}
}

func (w *world) survey() Summary {
	w.t.Helper()
	nodes := w.connect()
	defer nodes.Close()
	summary, err := Survey(w.t.Context(), nodes, "")
	if err != nil {
		w.t.Fatal(err)
	}
	return summary
}

func (w *world) wantSplits(want ...string) {
	w.t.Helper()
	var got []string
	for _, f := range w.survey().Splits {
		got = append(got, f.Room)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		w.t.Fatalf("listed %d splits, want %d: %.10q", len(got), len(want), got)
	}
}

func roomNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("room-", i))
	}
	return names
}

// chatter gives each room an event every other second, for a time.
func (w *world) chatter(rooms []string, d time.Duration) {
	for range d / (2 * time.Second) {
		for _, name := range rooms {
			w.write(name, 1)
		}
		time.Sleep(2 * time.Second)
	}
}
