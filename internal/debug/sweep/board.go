package sweep

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Board is where sweepers meet, on a node.
type Board struct {
	life uint64
	view *cluster.View

	mu        sync.Mutex
	sweepers  map[member]heard[Status]
	notices   [cluster.Partitions]map[subject]heard[notice]
	joined    map[member]time.Time
	diedYoung map[cluster.Prefix]time.Time // when a sweeper last did
	tidied    map[cluster.Prefix]time.Time
	erased    int // the tombstones that it has obeyed
}

// member is a sweeper, with its credential's prefix.
type member struct {
	prefix cluster.Prefix
	name   string
}

type heard[T any] struct {
	value T
	at    time.Time
}

// NewBoard returns an empty Board.
func NewBoard(view *cluster.View) *Board {
	return &Board{
		view: view, life: rand.Uint64(), sweepers: map[member]heard[Status]{}, joined: map[member]time.Time{},
		diedYoung: map[cluster.Prefix]time.Time{}, tidied: map[cluster.Prefix]time.Time{},
	}
}

// Feed is a node's news of its rooms.
type Feed interface {
	Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error)
	// Busy lists the rooms that may be getting many records.
	Busy() []string
	// Asked lists the rooms that someone has just asked about.
	Asked() []string
}

// Register has server answer sweepers and surveys.
func (b *Board) Register(server *wire.Server, feed Feed) {
	changesMethod.Handle(server, func(_ context.Context, _ *wire.Session, request changesRequest) (c changes, err error) {
		c.Busy, c.Asked = feed.Busy(), feed.Asked()
		if c.Rooms, c.Next, err = feed.Changed(request.Cursor); request.Only != nil {
			c.Rooms = slices.DeleteFunc(c.Rooms, func(room string) bool { return !request.Only.Has(cluster.PartitionOf(room)) })
		}
		return c, err
	})
	checkInMethod.Handle(server, b.checkIn)
	surveyMethod.Handle(server, b.survey)
}

func (b *Board) checkIn(_ context.Context, from *wire.Session, c checkIn) (roster, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, caller := time.Now(), member{from.Prefix, c.Status.Name}
	b.sweepers[caller] = heard[Status]{c.Status, now}
	if b.joined[caller] = cmp.Or(b.joined[caller], now); c.Leaving {
		delete(b.joined, caller)
		delete(b.sweepers, caller)
	}
	erased := b.forgetErased()
	for _, n := range c.Notices {
		if erased.Has(n.Room) {
			continue
		}
		part := cluster.PartitionOf(n.Room)
		if b.notices[part] == nil {
			b.notices[part] = map[subject]heard[notice]{}
		}
		n.by = from.Prefix
		b.notices[part][n.subject()] = heard[notice]{n, now}
	}
	// Notices age only here, so they stay listed while no sweeper of their rooms runs.
	if now.Sub(b.tidied[from.Prefix]) > time.Minute && !c.Status.Starting {
		b.tidied[from.Prefix] = now
		for _, notices := range &b.notices {
			maps.DeleteFunc(notices, func(of subject, n heard[notice]) bool {
				return from.Prefix.Covers(of.room) && now.Sub(n.at) > reportTTL
			})
		}
	}
	r := roster{Life: b.life, Sweepers: reaches{}}
	for other, sweeper := range b.live() {
		if other.prefix != from.Prefix {
			continue
		}
		r.Sweepers[other.name] = sweeper.value.Unreached
		if now.Sub(b.joined[other]) < trialFor && now.Sub(b.diedYoung[from.Prefix]) < 2*trialFor {
			r.OnTrial = append(r.OnTrial, other.name)
		}
	}
	return r, nil
}

// forgetErased needs b.mu.
func (b *Board) forgetErased() cluster.Tombstones {
	erased := b.view.Map().Erased
	if erased.Len() != b.erased {
		b.erased = erased.Len()
		for _, notices := range &b.notices {
			maps.DeleteFunc(notices, func(of subject, _ heard[notice]) bool { return erased.Has(of.room) })
		}
	}
	return erased
}

// live needs b.mu.
func (b *Board) live() map[member]heard[Status] {
	for who, last := range b.sweepers {
		if time.Since(last.at) <= rosterTTL {
			continue
		}
		if last.at.Sub(b.joined[who]) < trialFor {
			b.diedYoung[who.prefix] = last.at
		}
		delete(b.sweepers, who)
		delete(b.joined, who)
	}
	return b.sweepers
}

// Sweepers counts those at work.
func (b *Board) Sweepers() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.live())
}

func (b *Board) survey(_ context.Context, from *wire.Session, request surveyRequest) (p page, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgetErased()
	// The list is only as whole as the sweepers that see all the rooms asked about.
	asked := cmp.Or(request.Room, string(from.Prefix))
	atWork := map[cluster.Prefix]bool{}
	for who, sweeper := range b.live() {
		if atWork[who.prefix] = true; who.prefix.Covers(asked) {
			p.Sweepers = append(p.Sweepers, sweeper.value)
		} else if request.Room == "" && from.Prefix.Covers(string(who.prefix)) {
			p.Narrower = append(p.Narrower, narrowSweeper{who.prefix, sweeper.value})
		}
	}
	if request.Room != "" {
		p.Notices = slices.DeleteFunc(b.current(cluster.PartitionOf(request.Room), atWork), func(n notice) bool { return n.Room != request.Room })
		return p, nil
	}
	for part, size := request.From, 0; part < cluster.Partitions; part++ {
		if size >= pageBytes {
			p.Next = part
			break
		}
		for _, n := range b.current(part, atWork) {
			p.Notices, size = append(p.Notices, n), size+n.size()
		}
	}
	return p, nil
}

// current returns a partition's notices. One of a prefix with no sweeper stands only until another's is newer. It needs b.mu.
func (b *Board) current(part cluster.Partition, atWork map[cluster.Prefix]bool) (notices []notice) {
	newest := map[string]time.Time{}
	for of, n := range b.notices[part] {
		if !n.value.bare && time.Since(n.at) > reportTTL && n.at.Before(b.view.Map().RetainedSince(time.Now())) { // no sweeper has seen its records expire
			b.notices[part][of] = heard[notice]{n.value.withoutContent(), n.at}
		}
		newest[of.room] = later(newest[of.room], n.at)
	}
	for of, n := range b.notices[part] {
		if atWork[of.by] || n.at.Equal(newest[of.room]) {
			notices = append(notices, n.value)
		}
	}
	return notices
}
