package faultsim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/reducer/kv"
)

const (
	readerMachine, sweeperMachine, adminMachine = "reader", "sweeper", "admin"
	// mostRecovery bounds every wait for something that must happen in the end.
	mostRecovery = 2 * time.Minute
)

// world is one schedule at work.
type world struct {
	*schedule
	*story
	sabotage   sabotage
	ctx        context.Context
	background sync.WaitGroup
	clients    sync.WaitGroup

	adminFile, recorderFile *cluster.Config
	network                 *network
	meddlers                meddlers
	servers                 []*server
	rooms                   []*room
	liveRooms               []*liveRoom

	mu                          sync.Mutex // never held across a wait, which would stop the fake clock
	hosts                       []*host
	writers                     []*writer
	harmed                      []life          // the recorders whose spools were torn or lost before they were sent
	audits                      []time.Duration // when the next ones are due
	lostAt                      time.Time       // when the victim last lost data
	raised                      time.Time       // when the retention became longer than any schedule
	rotten, everRotten          bool
	unreadableUntil             time.Time // all copies of a record may pass for damaged
	removedAsLost               bool      // is the victim
	erased                      bool      // is erasedRoom
	zonesGivenUp, zonesRegained time.Time // when the operator asked for a map by which one zone saves, and when every node had one that undid it
	// spareless says that only two nodes are left, the victim among them. Saving then needs both.
	spareless bool
	burst     chan struct{} // closed by the next burst of records
	tally     tally
}

func startWorld(s *schedule, broken sabotage, spools string, told *story) (w *world, end func()) {
	ctx, stop := context.WithCancel(context.Background())
	w = &world{schedule: s, story: told, sabotage: broken, ctx: ctx, network: newNetwork(s.randomFor("network")), tally: newTally()}
	time.Sleep(s.beginsAt)
	w.startCluster()
	w.startServers(spools)
	if s.sweeping {
		w.background.Go(w.sweep)
	}
	return w, func() {
		for _, server := range w.servers {
			server.kill()
		}
		for _, h := range w.hosts {
			h.halt(false)
		}
		stop()
		w.background.Wait()
	}
}

// play runs a schedule: work and faults, then recovery, then the loss of one more node or zone.
func play(s *schedule, broken sabotage, spools string, told *story) tally {
	w, end := startWorld(s, broken, spools, told)
	var faults sync.WaitGroup
	troubled, calm := context.WithCancel(w.ctx)
	for i, f := range s.faults {
		w.tally.Faults[f.name]++
		spell := &spell{world: w, fault: f, host: w.hosts[f.node], random: s.randomFor(fmt.Sprint("fault ", i))}
		if f.aimed() {
			spell.locked(func() { spell.room = w.addLiveRoom(fmt.Sprintf("live%d-%d", i, spell.random.IntN(1000))) })
			spell.target().automatic = f.automatic || spell.target().automatic && !f.numbered
			w.clients.Go(func() { spell.room.keepAsking(troubled) })
		}
		faults.Go(func() {
			time.Sleep(f.at)
			w.maybeAwaitBurst(troubled, spell.random)
			w.note("FAULT %d: %s (%s) for %v", i, f.name, spell.host.name, f.lasts)
			f.strike(spell)
			w.note("fault %d is over", i)
		})
	}
	faults.Go(func() { time.Sleep(workTime) })
	w.clients.Go(func() { w.feed(troubled) })
	for _, r := range w.rooms {
		w.clients.Go(func() { w.keepAsking(troubled, r) })
	}
	faults.Wait()
	calm()
	w.clients.Wait()

	if w.recover() {
		if s.sweepersRestart || s.streaming {
			w.checkListed()
		}
		w.checkEveryRoom("after recovery")
		if w.erased {
			w.checkErased()
		}
		w.awaitNewsOfLoss()
		last := oneOf(s.randomFor("last loss"), w.members()...)
		lost := cmp.Or(s.zoneOf(last.name), last.name)
		w.note("%s is lost", lost)
		for _, h := range w.members() {
			if h == last || s.zoneOf(h.name) == lost {
				h.powerOff(0)
			}
		}
		w.checkEveryRoom("after recovery and the loss of " + lost)
		if s.zoned() {
			w.checkLists(lost)
		}
		w.checkBesideASilentStranger()
	}

	end()
	w.meddlers.addTo(&w.tally)
	return w.tally
}

func (w *world) startCluster() {
	m := &cluster.Map{Copies: w.copies, Retention: w.retention, HealAfter: w.healAfter}
	for i := range w.nodes {
		m.Nodes = append(m.Nodes, cluster.Node{Name: nodeName(i), Addr: nodeName(i) + ":1", Zone: w.zoneOf(nodeName(i))})
	}
	admin, nodes, err := cluster.Create(m)
	Check(err)
	if w.beginsOld {
		admin = lowerLevel(admin, nodes)
	}
	w.adminFile, w.recorderFile = admin, Must(admin.Authority.Issue("recorder", cluster.RoleRecorder, admin.Map))
	for _, config := range nodes {
		w.addHost(config)
	}
	operator := w.connect(adminMachine)
	defer operator.Close()
	w.awaitWhole(operator)
	w.restartClock()
}

func (w *world) startServers(spools string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	random := w.randomFor("work")
	for _, name := range w.serverNames {
		s := &server{world: w, name: name, spool: filepath.Join(spools, name)}
		s.start()
		w.servers = append(w.servers, s)
	}
	mostBugs := 2
	if w.expiring() {
		mostBugs = 1 // and it lasts, so that expiry never makes "agree" right
	}
	for i := range w.generatedRooms {
		r := generateRoomOf(w.keys(), fmt.Sprintf("room%d-%d", i, random.IntN(1000)), random, w.payloads, mostBugs)
		w.rooms = append(w.rooms, r)
		for _, l := range r.logs {
			w.writers = append(w.writers, &writer{ledger: l, server: oneOf(random, w.servers...), closes: random.IntN(2) == 0, next: 1})
		}
	}
	w.audits, w.burst = []time.Duration{between(random, 0, workTime)}, make(chan struct{})
}

func (w *world) ledgers() (all []*ledger) {
	for _, r := range w.rooms {
		all = append(all, r.logs...)
	}
	return all
}

func (w *world) machines() []string {
	names := []string{readerMachine, sweeperMachine, adminMachine}
	for i := range w.nodes + 1 {
		names = append(names, nodeName(i))
	}
	for _, s := range w.servers {
		names = append(names, s.name)
	}
	return names
}

// connect returns a cold client, which starts from the cluster's first map.
func (w *world) connect(machine string) *client.Client {
	return client.New(wire.NewClient(cluster.NewView(w.adminFile), wire.ClientOptions{Dial: w.network.dialer(&process{machine: machine})}))
}

func (w *world) logger(p *process) *slog.Logger {
	return slog.New(slog.NewTextHandler(writerFunc(func(line []byte) {
		if _, rest, _ := strings.Cut(strings.TrimSpace(string(line)), " "); !p.dead.Load() {
			w.detail("%s: %s", p.machine, rest)
		}
	}), nil))
}

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) {
	f(b)
	return len(b), nil
}

func (w *world) sweep() {
	if w.sweepersRestart {
		w.sweepInLives()
	} else {
		w.sweepUntil(w.ctx)
	}
}

func (w *world) sweepUntil(ctx context.Context) {
	nodes := w.connect(sweeperMachine)
	defer nodes.Close()
	examiner := visit.NewSweeper(nodes, nodes, kv.Reducer{})
	examiner.Pace = pace
	options := sweep.Options{
		Cluster: nodes, Reducer: kv.Reducer{}.Name(), Delivery: sweep.Delivery{Receivers: []sweep.Receiver{w.checkFinding}},
		Visit: examiner.Visit,
	}
	if w.streaming {
		options.Watcher = &sweep.Watcher{Source: nodes, Reducers: sweep.Reducers{"": kv.Reducer{}}}
		options.StreamFrom = sweep.AlwaysStream
	}
	sweep.New(options).Run(ctx)
}

// feed has the replicas apply their events, in bursts, and once more when ctx ends.
func (w *world) feed(ctx context.Context) {
	for random, more := w.randomFor("bursts"), true; more; {
		now := time.Duration(history.MaxPos)
		if more = wait.For(ctx, between(random, 0, 800*time.Millisecond)) == nil; more {
			now = time.Since(w.began)
		}
		w.mu.Lock()
		for _, writer := range w.writers {
			writer.feed(now)
		}
		for _, room := range w.liveRooms {
			room.advance(room.random.IntN(3))
		}
		close(w.burst)
		w.burst = make(chan struct{})
		w.mu.Unlock()
	}
}

// maybeAwaitBurst often waits until records are on their way, which chance alone would seldom find.
func (w *world) maybeAwaitBurst(ctx context.Context, random *rand.Rand) {
	if random.IntN(2) == 0 {
		return
	}
	w.mu.Lock()
	burst := w.burst
	w.mu.Unlock()
	select {
	case <-burst:
	case <-ctx.Done():
	}
	time.Sleep(between(random, 0, 8*time.Millisecond))
}

// keepAsking queries a room and reads its logs back, as long as ctx lasts.
func (w *world) keepAsking(ctx context.Context, r *room) {
	random := w.randomFor("queries of " + r.name)
	nodes := w.connect(readerMachine)
	defer func() { nodes.Close() }()
	for wait.For(ctx, between(random, 0, 5*time.Second)) == nil {
		if random.IntN(6) == 0 {
			nodes.Close()
			nodes = w.connect(readerMachine)
		}
		w.maybeAwaitBurst(ctx, random)
		ctx, cancel := context.WithTimeout(w.ctx, mostRecovery)
		if src := w.sabotage.source(nodes); random.IntN(4) == 0 {
			w.readBack(ctx, src, oneOf(random, r.logs...))
		} else {
			query, answerable := w.draw(random, r)
			asked := time.Now()
			if report := w.ask(ctx, src, r, query); answerable && w.hasSpare() {
				w.demandVerdict(r.name, r.began(), report, asked, "with one faulty node")
			}
		}
		cancel()
	}
}

// hasSpare reports whether the cluster has had all the healthy nodes that it needs.
func (w *world) hasSpare() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.oneFaulty && !w.spareless
}

// draw returns a query, and whether the replicas have applied all that it is about.
func (w *world) draw(random *rand.Rand, r *room) (query verdict.Query, answerable bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if random.IntN(2) == 0 {
		query.Replicas = r.replicas
	}
	if l := oneOf(random, r.logs...); random.IntN(3) == 0 {
		near := int(l.highest(offeredBefore(time.Now()))) + 2 - random.IntN(10)
		query.Until = verdict.Bound{Replica: l.replica, Pos: min(history.Pos(max(near, 1)), l.end())}
	}
	return query, !slices.ContainsFunc(r.logs, func(l *ledger) bool {
		return l.highest(ackedBefore(time.Now())) == 0 || (!query.Until.IsZero() && l.highest(offeredBefore(time.Now())) < r.reach(l, query.Until))
	})
}
