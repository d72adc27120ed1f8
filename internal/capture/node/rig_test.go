package node_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// rig is a cluster of real nodes on a fake clock, network and disks.
type rig struct {
	*testing.T
	admin       *cluster.Config
	reader      *client.Client
	wrongClocks map[string]time.Duration // by recorder
	delay       atomic.Int64             // of all that readers send
	pace        atomic.Int64             // the time that a byte of one node's answer to another takes
	latency     atomic.Int64             // how long each of a node's requests takes to leave

	mu      sync.Mutex
	hosts   map[string]*host
	blocked map[[2]string]bool // from, to; "*" is anyone
	mended  chan struct{}
}

// host is one node's machine.
type host struct {
	witness vfs.File     // its machine's memory, which only reboot clears
	leap    atomic.Int64 // of its wall clock
	config  *cluster.Config
	fs      *vfs.MemFS
	wrap    func(vfs.FS) vfs.FS // if set, makes the disk faulty
	memory  int64               // if set, less than is usual
	isIdle  bool                // it spells its drafts out, where the others keep them short as under load
	dialled func(net.Conn)      // if set, is given each connection to it
	log     *slog.Logger        // if set, gets its access log
	full    atomic.Bool
	stalled atomic.Bool
	node    *node.Node // nil while down
	server  *wire.Server
	conns   chan net.Conn
	down    <-chan struct{}
	stop    func()
}

// fillable is a disk that can be said to have no room.
type fillable struct {
	vfs.FS
	full *atomic.Bool
}

func (f fillable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

const retention = 10 * time.Minute

func name(i int) string { return fmt.Sprint("n", i) }

func withCluster(t *testing.T, size int, test func(*rig)) {
	withClusterAs(t, size, func(*cluster.Map) {}, test)
}

// withClusterAs has the first map edited.
func withClusterAs(t *testing.T, size int, edit func(*cluster.Map), test func(*rig)) {
	// Two collections empty Pebble's pools, whose channels can't leave the last bubble.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		m := &cluster.Map{Retention: retention}
		for i := range size {
			m.Nodes = append(m.Nodes, cluster.Node{Name: name(i), Addr: name(i) + ":1"})
		}
		edit(m)
		admin, configs, err := cluster.Create(m)
		Check(err)
		r := &rig{T: t, admin: admin, hosts: map[string]*host{}, blocked: map[[2]string]bool{}, mended: make(chan struct{})}
		for _, config := range configs {
			r.hosts[config.Name] = &host{config: config, fs: vfs.NewCrashableMem()}
		}
		t.Cleanup(func() {
			r.heal()
			for name := range r.hosts {
				r.kill(name)
			}
		})
		r.start(r.names()...)
		r.awaitReady(r.names()...)
		r.reader = r.client(admin)
		test(r)
	})
}

func (r *rig) names() (names []string) {
	for i := range len(r.hosts) {
		names = append(names, name(i))
	}
	return names
}

// order returns the nodes as a room prefers them.
func (r *rig) order(room string) (names []string) {
	for _, n := range r.reader.Map().Order(cluster.PartitionOf(room)) {
		names = append(names, n.Name)
	}
	return names
}

func (r *rig) client(config *cluster.Config) *client.Client {
	c := client.New(wire.NewClient(cluster.NewView(config), wire.ClientOptions{Dial: r.dialer("reader")}))
	r.Cleanup(func() { _ = c.Close() })
	return c
}

func (r *rig) start(names ...string) {
	for _, name := range names {
		h := r.hosts[name]
		view := cluster.NewView(h.config)
		var fs vfs.FS = fillable{stalling{h.fs, &h.stalled}, &h.full}
		if h.wrap != nil {
			fs = h.wrap(fs)
		}
		now := func() time.Time { return time.Now().Add(time.Duration(h.leap.Load())) }
		if h.witness == nil {
			h.witness = Must(vfs.NewMem().OpenReadWrite("witness", ""))
		}
		n := Must(node.Open(node.Options{Witness: h.witness, View: view, Dir: "data", FS: fs, Now: now, Dial: r.dialer(name), Memory: cmp.Or(h.memory, 8<<20), KeepsDraftsShort: !h.isIdle}))
		server := wire.NewServer(view, h.log)
		n.Register(server)
		ctx, cancel := context.WithCancel(context.Background())
		var serving sync.WaitGroup
		r.mu.Lock()
		h.node, h.server, h.conns, h.down = n, server, make(chan net.Conn), ctx.Done()
		l := listener{h.conns, h.down}
		r.mu.Unlock()
		serving.Go(func() { _ = server.Serve(ctx, l) })
		h.stop = func() {
			cancel()
			serving.Wait()
			h.fs, h.config = h.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 0}), h.config.WithMap(view.Map())
			_ = n.Close()
		}
	}
}

// kill cuts the nodes' power.
func (r *rig) kill(names ...string) {
	for _, name := range names {
		if h := r.hosts[name]; h.node != nil {
			h.stop()
			h.node = nil
		}
	}
}

func (r *rig) readyWithin(limit time.Duration, name string) bool {
	select {
	case <-r.hosts[name].node.Ready():
		return true
	case <-time.After(limit):
		return false
	}
}

func (r *rig) awaitReady(names ...string) {
	r.Helper()
	for _, name := range names {
		if !r.readyWithin(30*time.Second, name) {
			r.Fatalf("%s is not ready: %+v", name, r.hosts[name].node.Status())
		}
	}
}

func (r *rig) awaitWhole() {
	r.Helper()
	if health, err := r.reader.AwaitWhole(r.soon()); err != nil {
		r.Fatalf("the cluster is not whole: %+v", health)
	}
}

// soon bounds a wait, which would otherwise spin on the fake clock for ever.
func (r *rig) soon() context.Context {
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	r.Cleanup(cancel)
	return ctx
}

func (r *rig) recorder(name string) *recorder.Recorder { return r.recorderOn(name, r.TempDir()) }

func (r *rig) recorderOn(name, spool string) *recorder.Recorder {
	return r.recorderWith(Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map)), spool)
}

func (r *rig) recorderWith(config *cluster.Config, spool string) *recorder.Recorder {
	name := config.Name
	now := func() time.Time { return time.Now().Add(r.wrongClocks[name]) }
	rec := Must(hook.Open(uplink.Cluster(config, r.dialer(name)), recorder.Options{Spool: spool, Now: now, CheckpointInterval: 16}))
	r.Cleanup(func() { crash(rec) })
	synctest.Wait() // for its first vouches, or a reader at this same moment might find its logs silent
	return rec
}

func crash(rec *recorder.Recorder) { hook.Kill(rec) }

// give appends events to replica a's log. Their payload is the writer's letter.
func give(rec *recorder.Recorder, room string, from, to int, letter string) {
	log := Must(rec.Log(room, "a"))
	for n := from; n <= to; n++ {
		Check(log.Append(&recorder.Event{
			Pos: history.Pos(n), ID: history.ID{Origin: "a", Seq: uint64(n)}, Payload: fmt.Appendf(nil, "%q", letter),
			Changes: []history.Change{{Key: "k", Before: fmt.Append(nil, n-1), After: fmt.Append(nil, n)}},
		}))
	}
}

func (r *rig) save(rec *recorder.Recorder, room string, from, to int, letter string) {
	r.Helper()
	give(rec, room, from, to, letter)
	if err := rec.Flush(r.soon()); err != nil {
		r.Fatal(err)
	}
}

// record saves events with a recorder of their own, and closes the log.
func (r *rig) record(room string, from, to int, letter string) {
	r.Helper()
	rec := r.recorder("recorder")
	give(rec, room, from, to, letter)
	if err := rec.Close(r.soon()); err != nil {
		r.Fatal(err)
	}
}

var tails = map[source.Tail]string{source.Silent: "silent", source.Live: "live", source.Closed: "closed", source.Sealed: "sealed", source.Unreachable: "unreachable"}

// describe reads all of replica a's log, checks its chain, and sums it up as in
// "x1-10 gap11-19 y20-30 closed".
func (r *rig) describe(c *client.Client, room string) string {
	r.Helper()
	head, err := c.Head(r.soon(), room)
	if errors.Is(err, source.ErrUnavailable) {
		return "unavailable"
	} else if err != nil {
		return err.Error()
	}
	log := head.Logs[0]
	labels := make([]string, log.End+1)
	for _, m := range append(log.Missing, source.Missing{Range: source.Range{From: 1, To: log.Expired}, Reason: source.Expired}) {
		for pos := m.From; pos <= m.To; pos++ {
			labels[pos] = string(m.Reason)
		}
	}
	chain, linked := history.ChainStart(room, "a"), log.Expired == 0
	var chainer history.Chainer
	for pos := history.Pos(1); pos <= log.End; pos++ {
		if labels[pos] != "" {
			linked = linked && slices.Contains([]string{"x", "y", "gap"}, labels[pos])
			continue
		}
		spans, err := c.Read(r.soon(), room, []source.Range{{Replica: "a", From: pos, To: pos}})
		if err != nil {
			return err.Error()
		}
		s := spans[slices.IndexFunc(spans, func(s history.Span) bool { return s.First() <= pos && pos <= s.Last() })]
		for i := pos; i <= min(s.Last(), log.End); i++ {
			record := &s.Records[i-s.First()]
			labels[i], chain = cmp.Or(strings.Trim(string(record.Payload), `"`), "restore"), s.Next(&chainer, chain, record)
		}
	}
	if linked && log.End > 0 && chain != log.Chain {
		r.Errorf("room %s: the records that were read don't give the head's chain hash", room)
	}
	var words []string
	for from, pos := 1, 1; pos < len(labels); pos++ {
		if pos+1 == len(labels) || labels[pos+1] != labels[pos] {
			words, from = append(words, fmt.Sprintf("%s%d-%d", labels[pos], from, pos)), pos+1
		}
	}
	return strings.Join(append(words, tails[log.Tail]), " ")
}

func (r *rig) expect(room, want string) {
	r.Helper()
	if got := r.describe(r.reader, room); got != want {
		r.Fatalf("room %s is %q, want %q", room, got, want)
	}
}

// holds counts the records of a room that a node can serve by itself.
func (r *rig) holds(name, room string) (records int) {
	for _, log := range Must(r.hosts[name].node.Store().Room(room)).Logs {
		for _, run := range log.Runs {
			for _, e := range run.Extents {
				records += int(e.To - e.From + 1)
			}
			for _, d := range run.Damaged {
				records -= int(d.To - d.From + 1)
			}
		}
	}
	return records
}
