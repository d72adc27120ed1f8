package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/store"
	"example.com/splitpoint/internal/wait"
	"example.com/splitpoint/internal/wire"
)

const (
	minRoundPause = 500 * time.Millisecond
	maxRoundPause = time.Minute
	// restPerRoom keeps comparing to a small share of one core, however many rooms change.
	restPerRoom = time.Millisecond
	// fullRoundInterval bounds how long a difference that no feed names can last.
	fullRoundInterval = 10 * time.Minute
	// inFlight is how long a record that a peer has may still be on its way here.
	inFlight = 250 * time.Millisecond

	roomsPerCall  = 512
	urgentWorkers = 8
	peerTimeout   = time.Minute // for one call to a peer whose disk may hang
)

var errMapChanged = errors.New("the map has changed")

// round copies what one peer has and this node lacks, of the rooms that changed
// on the peer since the last round.
type round struct {
	*Node
	peer   *wire.Peer
	m      *cluster.Map
	cursor protocol.Cursor
	// urgent says that the node has been out of touch: what it lacks isn't on its
	// way, and it has missed marks too.
	urgent bool

	peerBehind bool
	rooms      [groups][]string
	parts      [groups][]protocol.Part
	compared   int // rooms
}

// follow repairs the node from one peer, round after round.
func (n *Node) follow(ctx context.Context, peer *wire.Peer) {
	if peer.Name() == n.name {
		return
	}
	var cursor protocol.Cursor
	var version, rescans uint64
	var listed time.Time
	for failures := 0; ctx.Err() == nil; {
		m, began := n.view.Map(), time.Since(n.standing.started)
		if now := n.rescans.Load(); m.Version != version || now != rescans || time.Since(listed) > fullRoundInterval {
			cursor, version, rescans, listed = protocol.Cursor{}, m.Version, now, time.Now()
		}
		r := &round{Node: n, peer: peer, m: m, cursor: cursor, urgent: failures > 0 || cursor == protocol.Cursor{}}
		err := r.run(ctx)
		pause := r.rest()
		if err == nil {
			cursor, failures = r.cursor, 0
		} else if ctx.Err() == nil {
			if failures++; failures == 1 && !errors.Is(err, errMapChanged) {
				n.log.Info("can't repair from a peer for now", "peer", peer.Name(), "error", err)
				n.wantRounds(0) // what it shared with only one other node now has one copy
			}
			// A node with no room for what it missed can still answer for what it has.
			excused := errors.Is(err, store.ErrFull) && !n.wear.behind.Load()
			n.standing.update(peer.Name(), func(p *progress) { p.failed, p.excused = true, excused })
			pause = min(pause, time.Duration(failures)*20*time.Millisecond)
		}
		// A round costs the same whoever asks, so even a hurried one waits the least pause.
		for ; pause > 0 && wait.For(ctx, min(pause, minRoundPause)) == nil; pause -= minRoundPause {
			if n.view.Map().Version != version || n.rescans.Load() != rescans || time.Duration(n.wantedSince.Load()) >= began {
				break
			}
			// The peer's memory of this disk must stay fresh, however long the rest.
			if pause > minRoundPause && r.showWear(ctx) != nil {
				break
			}
		}
	}
}

// rest is the pause before the next round. It grows with the peers, since each
// has rounds of its own, and they share one budget.
func (r *round) rest() time.Duration {
	peers := time.Duration(len(r.m.Nodes) - 1)
	return min(max(minRoundPause, minRoundPause*peers/4, restPerRoom*time.Duration(r.compared)*peers/2), maxRoundPause)
}

func (n *Node) hurry(_ context.Context, _ *wire.Session, maxLag time.Duration) (protocol.NodeStatus, error) {
	n.wantRounds(maxLag)
	return n.Status(), nil
}

// wantRounds ends the rest from each peer that the node lags by more than maxLag.
func (n *Node) wantRounds(maxLag time.Duration) {
	since := int64(time.Since(n.standing.started) - max(maxLag, 0))
	for wanted := n.wantedSince.Load(); wanted < since && !n.wantedSince.CompareAndSwap(wanted, since); {
		wanted = n.wantedSince.Load()
	}
}

// ask makes one call to a peer.
func ask[Request, Reply any](ctx context.Context, peer *wire.Peer, method protocol.Method[Request, Reply], request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return method.Call(ctx, peer, request)
}

func (r *round) showWear(ctx context.Context) error {
	shown, err := ask(ctx, r.peer, protocol.Witness, r.wear.shown())
	if err != nil {
		return err
	}
	return r.wear.learn(shown)
}

func (r *round) run(ctx context.Context) error {
	err := r.showWear(ctx)
	if err != nil {
		return err
	}
	r.standing.update(r.peer.Name(), func(p *progress) { p.witnessed = true })
	began := time.Now()
	if err := r.compare(ctx); err != nil {
		return err
	}
	r.standing.update(r.peer.Name(), func(p *progress) { p.claims = true })
	if !r.urgent && slices.ContainsFunc(r.parts[:], func(parts []protocol.Part) bool { return len(parts) > 0 }) {
		_ = wait.For(ctx, inFlight)
		for g := range groups {
			if r.parts[g], err = r.copier.stillLacking(r.parts[g]); err != nil {
				return err
			}
		}
	}
	if err := r.copy(ctx); err != nil {
		return err
	}
	r.standing.update(r.peer.Name(), func(p *progress) { p.synced = began })
	return nil
}

// compare saves the claims that the node lacks, and lists the records.
func (r *round) compare(ctx context.Context) error {
	var offered [groups][]protocol.Summary
	for more := true; more; more = r.cursor.From != "" {
		reply, err := ask(ctx, r.peer, protocol.Inventory, r.cursor)
		if err != nil {
			return err
		}
		if reply.Map != r.m.Version {
			return errMapChanged
		}
		r.cursor, r.peerBehind = reply.Next, r.peerBehind || reply.Behind
		r.compared += len(reply.Rooms)
		for _, summary := range reply.Rooms {
			g := groupOf(cluster.PartitionOf(summary.Room))
			offered[g] = append(offered[g], summary)
		}
	}
	return r.eachGroup(func(g int) error {
		differing, err := r.differing(offered[g])
		for rooms := range slices.Chunk(differing, roomsPerCall) {
			if err == nil {
				err = r.compareRooms(ctx, g, rooms)
			}
		}
		return err
	})
}

// eachGroup works on several groups at once only if the round is urgent.
func (r *round) eachGroup(work func(g int) error) error {
	var workers errgroup.Group
	if workers.SetLimit(1); r.urgent {
		workers.SetLimit(urgentWorkers)
	}
	var failed atomic.Bool
	for g := 0; g < groups && !failed.Load(); g++ {
		workers.Go(func() error {
			err := errMapChanged
			if r.view.Map().Version == r.m.Version {
				err = work(g)
			}
			failed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return workers.Wait()
}

func (r *round) differing(offered []protocol.Summary) (rooms []string, err error) {
	for _, theirs := range offered {
		mine, err := r.summary(theirs.Room)
		if err != nil {
			return nil, err
		}
		if theirs.Claims != mine.Claims || (theirs.Records != mine.Records && theirs.Records != 0 && r.isHome(theirs.Room)) {
			rooms = append(rooms, theirs.Room)
		}
	}
	return rooms, nil
}

func (r *round) isHome(room string) bool { return r.m.IsHome(cluster.PartitionOf(room), r.name) }

func holdings(ctx context.Context, peer *wire.Peer, rooms []string) ([]protocol.Holding, error) {
	reply, err := ask(ctx, peer, protocol.Head, protocol.HeadRequest{Rooms: rooms})
	if err == nil && len(reply.Rooms) != len(rooms) {
		err = protocol.ErrMalformed
	}
	return reply.Rooms, err
}

func (r *round) compareRooms(ctx context.Context, g int, rooms []string) error {
	theirs, err := holdings(ctx, r.peer, rooms)
	if err != nil {
		return err
	}
	var claims []protocol.LogClaim
	var expiries []protocol.Part
	for i, room := range rooms {
		mine, err := r.holding(room, nil)
		if err == nil {
			err = r.forgetSpent(room, mine)
		}
		if err != nil {
			return err
		}
		lacks := lacking(room, mine, theirs[i])
		if claims = append(claims, lacks.claims...); !r.isHome(room) {
			continue
		}
		r.rooms[g], r.parts[g] = append(r.rooms[g], room), append(r.parts[g], lacks.parts...)
		expiries = append(expiries, lacks.expiries...)
	}
	// Claims go first: the store keeps a run's older checkpoints only for later runs that it knows.
	err = r.saveClaims(claims)
	for i := 0; i < len(expiries) && err == nil; i++ {
		err = r.adoptExpiry(ctx, expiries[i])
	}
	return err
}

func (r *round) adoptExpiry(ctx context.Context, expired protocol.Part) error {
	at, err := ask(ctx, r.peer, protocol.Checkpoint, []protocol.Part{expired})
	if err != nil || at.Pos == 0 {
		return err
	}
	return r.store.Expire(runID(expired.Log, expired.Epoch), at)
}

// copy fetches the records, and reports each group as soon as it has them.
func (r *round) copy(ctx context.Context) error {
	r.standing.update(r.peer.Name(), func(p *progress) {
		for g, parts := range r.parts {
			p.missing[g] = 0
			for _, part := range parts {
				p.missing[g] += uint64(part.To-part.From) + 1
			}
		}
	})
	return r.eachGroup(func(g int) error {
		if err := r.copier.copyGroup(ctx, r.peer, g, r.parts[g]); err != nil {
			return err
		}
		if r.urgent {
			r.copyMarks(ctx, r.rooms[g])
		}
		r.standing.update(r.peer.Name(), func(p *progress) {
			if p.copied[g], p.missing[g] = true, 0; !r.peerBehind {
				p.settled[g] = r.m.Version
			}
		})
		return nil
	})
}

// copyMarks does its best: marks can be recomputed, so repair goes on without them.
func (r *round) copyMarks(ctx context.Context, rooms []string) {
	for len(rooms) > 0 {
		listed, err := ask(ctx, r.peer, protocol.ListMarks, rooms[:min(len(rooms), roomsPerCall)])
		for _, room := range listed {
			if len(room.Marks) > 0 {
				err = errors.Join(err, r.store.PutMarks(room.Room, room.Marks))
			}
		}
		if err != nil || len(listed) == 0 || len(listed) > len(rooms) {
			r.log.Debug("can't copy marks", "peer", r.peer.Name(), "error", err)
			return
		}
		rooms = rooms[len(listed):]
	}
}
