package sweep

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// feedReader reads one node's feed, for the partitions that the sweeper has had since one takeover.
type feedReader struct {
	*Sweeper
	node     *follower
	peer     *wire.Peer
	takeover uint64

	cursor  protocol.Cursor // zero until the first reading
	arrears []*arrears      // the oldest first
	noteDue time.Time       // when it next tells the node its place
}

// arrears are rooms that may have changed while nobody read a feed. There can be
// millions, most of which need nothing, so they are taken in as there is time for them.
type arrears struct {
	rooms []string
	rest  protocol.Cursor // has a From if the node has more to list
	heard time.Time       // a visit that begins after this sees all that they stand for
	// covered says that other nodes' feeds have told of all their records, so that they can have lost only marks.
	covered bool
}

// followChanges reads a node's feed. After a takeover it goes back to where the last owners had got.
func (s *Sweeper) followChanges(ctx context.Context, f *follower, peer *wire.Peer) {
	var (
		reader  = new(feedReader)
		lapse   uint64
		inherit []time.Time // when to read the Board
	)
	for {
		s.mu.Lock()
		latest, lapses, pause := s.takeovers, s.lapses, min(s.pace/2, time.Second)
		s.mu.Unlock()

		if reader.takeover != latest || lapse != lapses {
			// The last owner goes on filing reports until it notices.
			lapse, inherit = lapses, []time.Time{{}, time.Now().Add(rosterTTL)}
		}
		if reader.takeover != latest {
			reader = &feedReader{Sweeper: s, node: f, peer: peer, takeover: latest}
		}
		if len(inherit) > 0 && time.Now().After(inherit[0]) {
			inherit = inherit[1:]
			if board, err := readBoard(ctx, peer, ""); err == nil { // or else what is stale there has to age
				s.inherit(board.Notices)
			}
		}
		answered := latest > 0 && reader.read(ctx) == nil
		nextReading := time.Now().Add(pause)
		if answered {
			reader.workOffArrears(ctx, nextReading)
			reader.reportProgress(ctx)
		}
		if wait.For(ctx, time.Until(nextReading)) != nil {
			return
		}
	}
}

func (r *feedReader) read(ctx context.Context) (err error) {
	from := protocol.SweptPlace{Cursor: r.cursor}
	if r.cursor == (protocol.Cursor{}) {
		from, err = r.findPlace(ctx)
	}
	if err != nil {
		return err
	}
	reply, err := r.changesSince(ctx, from.Cursor)
	if err != nil {
		return err
	}
	switch {
	case reply.Next.From != "": // it lists all its rooms, by name
		r.arrears = nil
		r.addArrears(slices.Concat(from.Owed.List(), reply.Rooms), reply.Next)
	case reply.Next.Life != r.cursor.Life: // the sweeper or the node has started
		r.addArrears(slices.Concat(reply.Rooms, from.Owed.List()), reply.Next)
	default:
		r.note(reply.Rooms, false)
	}
	r.hasten(reply.Busy)
	r.favourAsked(reply.Asked, len(r.arrears) > 0)
	r.cursor = protocol.Cursor{Life: reply.Next.Life, Serial: reply.Next.Serial}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.node.fed = time.Now()
	return nil
}

// changesSince asks only about the sweeper's share once rooms are many, or each sweeper would pay for all of them.
// A takeover misses nothing by that, since it begins a new reader at the last owner's place. With no share it stands by for any.
func (r *feedReader) changesSince(ctx context.Context, cursor protocol.Cursor) (changes, error) {
	request := changesRequest{Cursor: cursor}
	r.mu.Lock()
	if ours, count := r.owned.packed(); r.streaming && count > 0 && count < cluster.Partitions {
		request.Only = &ours
	}
	r.mu.Unlock()
	return call(ctx, r.peer, changesMethod, request)
}

// addArrears takes in a break of the feed. Each saved record is on another node too, so if no other feed has had one, the rooms are no news.
func (r *feedReader) addArrears(rooms []string, rest protocol.Cursor) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, m := time.Now(), r.options.Cluster.Map()
	covered := r.node.listed == r.takeover && m.SaveCount() > 1 && len(r.followers) == len(m.Nodes)
	for _, other := range r.followers {
		covered = covered && (other == r.node || other.unbrokenSince.Before(r.node.fed) && now.Sub(other.fed) < rosterTTL)
	}
	r.node.unbrokenSince = now
	if !covered {
		r.node.listed = 0
	}
	if r.cursor != (protocol.Cursor{}) { // the node may have lost their newest marks, which is in no feed
		rooms = append(rooms, r.owedRooms(r.peer.Name())...)
	}
	r.arrears = append(r.arrears, &arrears{rooms: rooms, rest: rest, heard: now, covered: covered})
}

// workOffArrears begins with the newest, and stops by the deadline.
func (r *feedReader) workOffArrears(ctx context.Context, deadline time.Time) {
	for len(r.arrears) > 0 && time.Now().Before(deadline) {
		a := r.arrears[len(r.arrears)-1]
		r.admit(a)
		switch {
		case len(a.rooms) > 0:
			if wait.For(ctx, admitEvery) != nil {
				return
			}
		case a.rest.From != "":
			page, err := r.changesSince(ctx, a.rest)
			if err != nil {
				return // it is asked for again after the next reading
			}
			a.rooms, a.rest = page.Rooms, page.Next
		default:
			r.arrears = r.arrears[:len(r.arrears)-1]
		}
	}
}

// reportProgress tells the sweeper and the node once every room that may have news has been taken in.
func (r *feedReader) reportProgress(ctx context.Context) {
	if slices.ContainsFunc(r.arrears, func(a *arrears) bool { return !a.covered }) {
		return
	}
	r.mu.Lock()
	r.node.listed = r.takeover
	r.mu.Unlock()
	r.notePlaceIfDue(ctx)
}
