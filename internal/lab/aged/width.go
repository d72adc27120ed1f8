package aged

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"example.com/splitpoint/internal/cluster/launch"
)

// width is many closed rooms, each with one event on two replicas.
type width struct{ *site }

func measureWidth(ctx context.Context, r *run) error {
	r.heading("Width: %d closed rooms on %d nodes", r.ClosedRooms, r.Nodes)
	return r.withSite(ctx, func(s *site) []step { return width{s}.steps() })
}

func (w width) steps() []step {
	nodes, settle := w.cluster.Nodes, w.measure("  then until at rest", w.awaitWhole, w.awaitRest)
	issue := w.call("admin", "issue", filepath.Join(w.dir, "issued.json"), "--role", "reader")
	// These sort last, so that a sweeper which goes by name gets to them last.
	first, second := newStory(w.Seed, "new-1"), newStory(w.Seed, "new-2")
	return []step{
		w.writePast(w.tell),
		w.measure("the first start", w.startNodes), settle,
		w.measure("idle", pause(w.Watch)),
		w.measure("a new credential", issue, w.awaitWhole), settle,
		w.measure("one node, from kill to ready", w.restart(nodes[0])),
		w.measure("a second, just after it", w.restart(nodes[1])), settle,
		w.measure("all nodes, from kill to ready", w.restart(nodes...)), settle,
		w.plant(first), w.measure("a first sweeper lists a split", w.sweeper.Restart, w.awaitListed(first)), w.printSweeper,
		w.measure("  then until all is swept", w.awaitSweep), w.printSweeper, w.awaitRest, w.killSweeper,
		w.plant(second), w.measure("the next sweeper lists a split", w.sweeper.Restart, w.awaitListed(second)), w.printSweeper,
		w.measure("  then until all is swept", w.awaitSweep), w.printSweeper,
		w.awaitListed(first, second), w.ask(first, second, w.closed(0), w.closed(w.ClosedRooms-1)),
	}
}

func (w width) closed(n int) *story { return newStory(w.Seed, fmt.Sprintf("doc-%08d", n)) }

func (w width) tell(ctx context.Context, p *past) error {
	began, gap, replicas := time.Now().Add(-week), week/time.Duration(w.ClosedRooms), pods(0, 2)
	for n := range w.ClosedRooms {
		room, at := w.closed(n), began.Add(time.Duration(n)*gap)
		if err := p.deploy(ctx, room, replicas, at); err != nil {
			return err
		}
		if err := p.play(ctx, room, 1, time.Microsecond, at); err != nil {
			return err
		}
		p.close(room)
	}
	return nil
}

func (w width) restart(nodes ...*launch.Process) step {
	return func(ctx context.Context) error {
		for _, node := range nodes {
			node.Kill()
		}
		return w.startNodes(ctx)
	}
}

func (w width) killSweeper(context.Context) error {
	w.sweeper.Kill()
	return nil
}

// plant records a new room that splits at its first event.
func (w width) plant(room *story) step {
	return func(ctx context.Context) error {
		room.splitAt = 1
		_, err := w.record(ctx, []*story{room}, pods(0, 2), time.Hour)
		return err
	}
}
