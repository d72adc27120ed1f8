package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/block"
)

const (
	// A peer answers for few of the parts of a refill at a time, so it is asked for not many more.
	leastPartsPerRead, mostPartsPerRead = 256, 8192

	// One connection seldom fills a network, and whatever else uses it waits behind the blocks.
	// So a refill has several of its own to each peer, and each group of rooms takes them all.
	lanes         = 4
	groupsPerPeer = 3
	// mostStreams bounds the memory of a refill, which is two replies for each.
	mostStreams = 16
	// longPart is a number of positions that is worth sharing among the lanes.
	longPart = 1 << 16
)

// copier fetches blocks from peers and stores them as they are.
type copier struct {
	store    *store.Store
	schedule *schedule.Scheduler
	lanes    [lanes]*wire.Client
	streams  *semaphore.Weighted
	// These keep the rounds of two peers from fetching the same claims, or the same records.
	comparing, copying [Groups]turn
	silentHomes        sync.Map // when each last let a floor wait in vain

	bytes atomic.Uint64
}

func newCopier(s *store.Store, turns *schedule.Scheduler, view *cluster.View, dial wire.Dialer) *copier {
	c := &copier{store: s, schedule: turns, streams: semaphore.NewWeighted(mostStreams)}
	for i := range c.lanes {
		c.lanes[i] = wire.NewClient(view, wire.ClientOptions{Dial: dial})
	}
	return c
}

func (c *copier) close() (err error) {
	for _, lane := range c.lanes {
		err = errors.Join(err, lane.Close())
	}
	return err
}

func errGone(peer string, gone []protocol.Part) error {
	return fmt.Errorf("%s no longer has records of room %q", peer, gone[0].Log.Room)
}

// refill is copy over all the lanes at once.
func (c *copier) refill(ctx context.Context, peer string, request protocol.CopyRequest) ([]protocol.Part, error) {
	var gone [lanes][]protocol.Part
	streams, ctx := errgroup.WithContext(ctx)
	for lane, share := range deal(request.Parts) {
		request := request
		request.Parts = share
		streams.Go(func() (err error) {
			if err := c.streams.Acquire(ctx, 1); err != nil {
				return err
			}
			defer c.streams.Release(1)
			gone[lane], err = c.copy(ctx, c.lanes[lane].Peer(peer), request)
			return err
		})
	}
	err := streams.Wait()
	return slices.Concat(gone[:]...), err
}

// deal shares parts among the lanes. A room's replicas have their blocks in common,
// so its short parts stay together, and its long ones are cut at about the same places.
func deal(parts []protocol.Part) (shares [lanes][]protocol.Part) {
	turn := 0
	for i, p := range parts {
		if i > 0 && p.Log.Room != parts[i-1].Log.Room {
			turn = (turn + 1) % lanes
		}
		if p.To-p.From < longPart {
			shares[turn] = append(shares[turn], p)
			continue
		}
		for lane, length := 0, (p.To-p.From)/lanes+1; lane < lanes; lane++ {
			piece := p
			piece.From += history.Pos(lane) * length
			piece.To = min(piece.From+length-1, p.To)
			shares[lane] = append(shares[lane], piece)
		}
	}
	return shares
}

// copy reads the next blocks while it stores the last. It changes the parts, and returns
// what the peer no longer has of them: records expire, rot and are handed off.
func (c *copier) copy(ctx context.Context, peer *wire.Peer, request protocol.CopyRequest) (gone []protocol.Part, err error) {
	parts, urgent := request.Parts, request.Urgent
	saver, ctx := errgroup.WithContext(ctx)
	saver.SetLimit(1)
	for count := leastPartsPerRead; len(parts) > 0; {
		asked := parts[:min(len(parts), count)]
		page := request
		page.Parts = asked
		blocks, answered, err := c.read(ctx, peer, page)
		if err != nil {
			return nil, errors.Join(saver.Wait(), err)
		}
		covered := holdings.CoverageOf(blocks)
		rest := covered.Leaves(asked[answered:])
		if request.MaxAge > 0 {
			rest = withoutOlder(rest, covered)
		}
		if slices.Equal(rest, asked) {
			return nil, errors.Join(saver.Wait(), errGone(peer.Name(), rest))
		}
		gone = append(gone, covered.Leaves(asked[:answered])...)
		count = min(max(2*answered, leastPartsPerRead), mostPartsPerRead)
		parts = slices.Replace(parts, 0, len(asked), rest...)
		saver.Go(func() error {
			if urgent {
				return c.store.Import(blocks)
			}
			return c.schedule.Writing(schedule.OfRepair(request.Haste)).Do(ctx, func() error { return c.store.Import(blocks) })
		})
	}
	return gone, saver.Wait()
}

func (c *copier) stillLacking(parts []protocol.Part) (lacking []protocol.Part, err error) {
	var held store.Room
	var memory store.RoomMemory
	for i, p := range parts {
		if i == 0 || p.Log.Room != parts[i-1].Log.Room {
			if held, err = c.store.RoomIn(&memory, p.Log.Room); err != nil {
				return nil, err
			}
		}
		run := new(held.Run(p.Log.Replica, p.Epoch))
		lacking = append(lacking, protocol.PartsOf(p.Log, p.Epoch, lackedOf(run, p.From, p.To))...)
	}
	return lacking, nil
}

// read returns some blocks, and the number of parts that the peer has answered for in full.
func (c *copier) read(ctx context.Context, peer *wire.Peer, request protocol.CopyRequest) (blocks []store.Block, answered int, err error) {
	ctx, cancel := context.WithTimeout(ctx, calls.Timeout)
	defer cancel()
	reply, err := protocol.CallCopy(ctx, peer, request)
	if err != nil {
		return nil, 0, err
	}
	blocks = make([]store.Block, len(reply.Blocks))
	for i, b := range reply.Blocks {
		opened, err := block.Open(b.Block)
		if err != nil {
			return nil, 0, err
		}
		blocks[i] = store.Block{Data: b.Block, Arrived: c.store.Now().Add(-b.Age), Opened: opened}
		c.bytes.Add(uint64(len(b.Block)))
	}
	return blocks, int(reply.Answered), nil
}
