package aged

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	// busyEvents, on four replicas, are what a node with 30,000 live rooms puts in a block.
	busyEvents = 60
	// mostPeriods keeps expiry short of the first day's split.
	mostPeriods = 6
)

var allMoves = []string{"refill", "index", "add", "drain"}

// depth is a whole week of a few rooms.
type depth struct {
	*site
	quiet, busy []*story
	daily       []*story // each splits at noon of another day
	doomed      *story   // splits at its first event, which will expire
	began       time.Time
}

func measureDepth(ctx context.Context, r *run) error {
	blocks := int(week / r.BlockEvery)
	r.heading("Depth: a week of %d quiet and %d busy rooms, in %d blocks each, on %d nodes", r.QuietRooms+8, r.BusyRooms, blocks, r.Nodes)
	return r.withSite(ctx, func(s *site) []step {
		d := &depth{site: s, quiet: r.stories("quiet", r.QuietRooms), busy: r.stories("busy", r.BusyRooms), daily: r.stories("day", 7), doomed: newStory(r.Seed, "doomed")}
		d.doomed.splitAt = 1
		for i, room := range d.daily {
			room.splitAt = uint64(blocks * (2*i + 1) / 14)
		}
		return d.steps()
	})
}

func (d *depth) steps() []step {
	steps := []step{
		d.writePast(d.tell),
		d.measure("the first start", d.startNodes, d.awaitWhole), d.printStored,
		d.underLoad("merge", d.measure("merging the week", d.awaitMerged)), d.awaitRest, d.printStored,
		d.measure("a quiet room, unswept", d.ask(d.quiet[0])),
		d.measure("seven days' splits, unswept", d.ask(d.daily...)), d.ask(d.doomed),
		d.measure("sweeping the week", d.sweeper.Restart, d.awaitSweep, d.awaitListed(d.daily...)), d.awaitRest,
		d.measure("a quiet room, swept", d.ask(d.quiet[0])),
		d.measure("seven days' splits, swept", d.ask(d.daily...)),
		d.underLoad("calm", d.measure("the load alone", pause(d.Watch))),
		d.underLoad("expiry",
			d.measure(fmt.Sprintf("expiring %d periods", d.Periods), d.expire),
			d.measure("seven days' splits, after that", d.ask(d.daily...)), d.askDoomed),
	}
	moves := map[string]step{
		"refill": d.underLoad("refill", d.measureMove("refilling a node", d.restartWithout(clusterdir.DataDir))),
		"index":  d.measure("building a lost index", d.restartWithout(filepath.Join(clusterdir.DataDir, index.Folder))),
		"add":    d.underLoad("add", d.measureMove("adding a node", d.addNode)),
		"drain":  d.underLoad("drain", d.measureMove("draining a node", d.drain)),
	}
	for _, move := range allMoves {
		if slices.Contains(d.Moves, move) {
			steps = append(steps, d.awaitRest, moves[move], d.awaitWhole)
		}
	}
	return append(steps, d.ask(slices.Concat(d.daily, d.quiet, d.busy)...), d.askDoomed)
}

// tell has the rooms take turns, so that no two blocks of one lie together.
func (d *depth) tell(ctx context.Context, p *past) error {
	d.began = time.Now().Add(-week)
	rooms := slices.Concat(d.busy, d.quiet, d.daily, []*story{d.doomed})
	for _, room := range rooms {
		if err := p.deploy(ctx, room, pods(0, 4), d.began); err != nil {
			return err
		}
	}
	for age := d.BlockEvery; age <= week; age += d.BlockEvery {
		for i, room := range rooms {
			events := 1
			if i < len(d.busy) {
				events = busyEvents
			}
			if err := p.play(ctx, room, events, d.BlockEvery, d.began.Add(age)); err != nil {
				return err
			}
		}
	}
	for _, room := range rooms {
		p.close(room)
	}
	return nil
}

// expire shortens the retention a period at a time, which does to the oldest files what waiting would.
func (d *depth) expire(ctx context.Context) error {
	period := history.Period(week)
	for n := range time.Duration(d.Periods) {
		// A record's file ends up to a period after it, and is kept for one more.
		retention := (time.Since(d.began) - d.BlockEvery - (n+2)*period).Truncate(time.Second)
		if err := d.call("admin", "set", "--delete-older", "--retention", retention.String())(ctx); err != nil {
			return err
		}
		for _, room := range append([]*story{d.doomed}, d.daily...) {
			if err := until(ctx, func() (bool, error) { return d.hasExpired(ctx, room.room, 1+history.Pos(n*period/d.BlockEvery)) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasExpired reports whether a position has expired in all of a room's logs, on all its homes.
func (s *site) hasExpired(ctx context.Context, room string, pos history.Pos) (bool, error) {
	unexpired, err := s.countLogs(ctx, room, func(log protocol.Log) bool { return log.Runs[0].Expired < pos })
	return unexpired == 0, err
}

// countLogs returns the most logs of some kind that any home has of a room.
func (s *site) countLogs(ctx context.Context, room string, counts func(protocol.Log) bool) (most int, _ error) {
	for _, home := range s.reader.Map().Homes(cluster.PartitionOf(room)) {
		reply, err := protocol.Head.Call(ctx, s.reader.Wire().Peer(home.Name), protocol.HeadRequest{Rooms: []string{room}})
		if err != nil {
			return 0, err
		}
		most = max(most, len(slices.DeleteFunc(reply.Rooms[0].Logs, func(log protocol.Log) bool { return !counts(log) })))
	}
	return most, nil
}

func (d *depth) askDoomed(ctx context.Context) error {
	return d.expect(ctx, d.doomed.room, answer{Outcome: "refused", Reason: "expired"})
}

// victim is a home of the largest room.
func (d *depth) victim() *launch.Process {
	largest := slices.Concat(d.busy, d.quiet)[0]
	return d.cluster.Node(d.reader.Map().Homes(cluster.PartitionOf(largest.room))[0].Name)
}

// restartWithout kills a node, and starts it again without one of its folders.
func (d *depth) restartWithout(folder string) step {
	return func(ctx context.Context) error {
		node := d.victim()
		node.Kill()
		if err := os.RemoveAll(filepath.Join(node.Dir, folder)); err != nil {
			return err
		}
		return d.startNodes(ctx)
	}
}

func (d *depth) addNode(ctx context.Context) error {
	addrs, err := launch.FreeAddrs(1)
	if err != nil {
		return err
	}
	name := fmt.Sprint("node-", d.Nodes+1)
	if err := d.call("admin", "add", fmt.Sprintf("%s=%s@%s", name, addrs[0], zoneOf(d.Nodes)))(ctx); err != nil {
		return err
	}
	d.cluster.Nodes = append(d.cluster.Nodes, d.cluster.Node(name))
	return d.startNodes(ctx)
}

func (d *depth) drain(ctx context.Context) error {
	return d.call("admin", "drain", d.victim().Name)(ctx)
}
