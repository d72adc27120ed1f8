package faultsim

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/sweep"
)

// clock is a machine's wall clock.
type clock struct{ skew, leap atomic.Int64 }

func (c *clock) now() time.Time { return time.Now().Add(time.Duration(c.skew.Load() + c.leap.Load())) }

// host is a machine that runs a node whenever no fault holds it down.
type host struct {
	*world
	name  string
	drive *drive
	clock clock

	// These are guarded by world.mu.
	config  *cluster.Config // with the last map that it stored
	vote    []byte
	witness vfs.File // its memory
	running *process
	stop    context.CancelFunc
	holds   int
	removed bool
}

func (w *world) addHost(config *cluster.Config) *host {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := &host{world: w, name: config.Name, config: config, witness: newMemory()}
	h.drive = &drive{random: w.randomFor("disk of " + h.name), fs: vfs.NewCrashableMem(), lying: w.sabotage.lyingDisks, tight: w.crowded}
	w.hosts = append(w.hosts, h)
	h.start()
	return h
}

func newMemory() vfs.File { return Must(vfs.NewMem().OpenReadWrite("witness", "")) }

// memoryOf is a machine's, as one process has it.
type memoryOf struct {
	vfs.File
	p *process
}

func (m memoryOf) WriteAt(b []byte, offset int64) (int, error) {
	if m.p.dead.Load() {
		return 0, errors.New("killed")
	}
	return m.File.WriteAt(b, offset)
}

// start needs world.mu.
func (h *host) start() {
	if h.holds > 0 || h.running != nil || h.removed || h.ctx.Err() != nil {
		return
	}
	ctx, stop := context.WithCancel(h.ctx)
	p, config, vote := &process{machine: h.name}, h.config, h.vote
	memory := memoryOf{h.witness, p}
	h.running, h.stop = p, stop
	h.background.Go(func() {
		defer stop()
		err := h.serve(ctx, p, config, vote, memory)
		if err != nil && !p.dead.Load() {
			h.note("%s exits: %v", h.name, err)
			_ = wait.For(h.ctx, time.Second)
		}
		h.network.kill(p)
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.running == p {
			h.running = nil
			h.start()
		}
	})
}

// serve does as host.RunNode does.
func (h *host) serve(ctx context.Context, p *process, config *cluster.Config, vote []byte, memory memoryOf) error {
	view := cluster.NewView(config)
	save := func(keep func()) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		if p.dead.Load() {
			return errors.New("killed")
		}
		keep()
		return nil
	}
	view.Persist(func(m *cluster.Map) error { return save(func() { h.config = config.WithMap(m) }) })
	voter := Must(membership.NewVoter(view, vote, func(vote []byte) error { return save(func() { h.vote = vote }) }))
	n, err := node.Open(node.Options{
		View: view, Dir: dataDir, FS: h.drive.mount(p), Dial: h.network.dialer(p), Now: h.clock.now,
		Memory: h.memory, SpellingRate: h.spellingRate(), KeepsDraftsShort: !*idleNodes, Witness: memory, Logger: h.logger(p),
	})
	if err != nil {
		return err
	}
	server := wire.NewServer(view, h.logger(p))
	n.Register(server)
	voter.Register(server, n.Votes)
	sweep.NewBoard(view).Register(server, n)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	h.background.Go(func() {
		select {
		case <-ctx.Done():
		case <-n.Store().Failed():
			if err := n.Store().Err(); errors.Is(err, store.ErrIndex) || errors.Is(err, store.ErrStale) { // the next start mends those
				stop()
			}
		}
	})
	if h.healAfter > 0 {
		healer := membership.Healer{Voter: voter, Nodes: wire.NewClient(view, wire.ClientOptions{Dial: h.network.dialer(p)}), Status: n.Status, Logger: h.logger(p)}
		h.background.Go(func() {
			defer healer.Nodes.Close()
			healer.Run(ctx)
		})
	}
	if ctx.Err() == nil {
		err = server.Serve(ctx, h.network.listen(p))
	}
	return errors.Join(err, n.Close())
}

// halt takes the node down until resume. A gentle halt is SIGTERM, and the other SIGKILL.
func (h *host) halt(gently bool) (resume func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.holds++; h.running != nil {
		if h.stop(); !gently {
			h.network.kill(h.running)
			h.running = nil
		}
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.holds--
		h.start()
	}
}

// crash kills the node in the midst of one of its next changes to the disk, or soon if it makes none.
func (h *host) crash(changes int) (resume func()) {
	h.mu.Lock()
	p := h.running
	h.mu.Unlock()
	if p != nil {
		blown := make(chan struct{})
		h.drive.change(func() { h.drive.fuse, h.drive.blow = changes, func() { p.dead.Store(true); close(blown) } })
		select {
		case <-blown:
		case <-time.After(time.Second):
			h.drive.change(func() { h.drive.blow = nil })
		}
	}
	return h.halt(false)
}

// powerOff also silences the machine, and keeps only a share of what wasn't synced.
func (h *host) powerOff(percentKept int) (powerOn func()) {
	resume, mend := h.halt(false), h.network.cut(isolating(h.name)...)
	h.drive.swap(h.drive.afterPowerCut(percentKept))
	if h.reboots {
		h.mu.Lock()
		h.witness = newMemory()
		h.mu.Unlock()
	}
	return func() { mend(); resume() }
}

// freeze holds up the node's network and disk. Unlike a real pause, it lets its timers run.
func (h *host) freeze() (thaw func()) {
	h.note("%s is paused", h.name)
	mend, cure := h.network.cut(isolating(h.name)...), h.ail(&h.drive.hanging)
	return func() { mend(); cure() }
}

func (h *host) ail(ailment *int) (cure func()) {
	h.drive.change(func() { *ailment++ })
	return func() { h.drive.change(func() { *ailment-- }) }
}

// retire ends a node that has left the map.
func (h *host) retire() {
	h.halt(false)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.removed = true
}

// members returns the hosts that haven't been removed. It needs world.mu.
func (w *world) members() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.removed })
}
