package sweep

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/marks"
)

// notePlaceEvery is how much of a feed the next sweeper reads again, at most.
const notePlaceEvery = 30 * time.Second

// findPlace asks the node how far the sweeper's partitions have been swept. The zero place stands for all rooms.
func (r *feedReader) findPlace(ctx context.Context) (protocol.SweptPlace, error) {
	r.mu.Lock()
	wanted := r.blankPlace()
	r.mu.Unlock()
	return call(ctx, r.peer, protocol.FindPlace, wanted)
}

// notePlaceIfDue is for a reader that has taken in all the rooms up to its cursor.
func (r *feedReader) notePlaceIfDue(ctx context.Context) {
	if time.Now().Before(r.noteDue) {
		return
	}
	r.noteDue = time.Now().Add(notePlaceEvery)
	r.mu.Lock()
	place, hasGained := r.blankPlace(), r.takeovers != r.takeover
	place.Cursor, place.Owed = r.cursor, protocol.PackNames(r.owedRooms(r.peer.Name()))
	r.mu.Unlock()
	if !hasGained {
		_, _ = call(ctx, r.peer, protocol.NotePlace, place) // an older place only costs visits
	}
}

// blankPlace needs s.mu.
func (s *Sweeper) blankPlace() protocol.SweptPlace {
	ours, _ := s.owned.packed()
	return protocol.SweptPlace{Rules: xxh3.HashStringSeed(s.options.Reducer, marks.Version), Share: ours}
}

// owedRooms lists those of a home's rooms that have a report or await a visit, or whose marks may not be durable yet. It needs s.mu.
func (s *Sweeper) owedRooms(home string) (owed []string) {
	m, now := s.options.Cluster.Map(), time.Now()
	add := func(room string, p cluster.Partition) {
		if s.owned[p] && m.IsHome(p, home) {
			owed = append(owed, room)
		}
	}
	for room := range s.files {
		add(room, cluster.PartitionOf(room))
	}
	for _, r := range s.rooms {
		if s.files[r.name] == nil && (r.awaitsVisit() || !r.deferred.IsZero() || now.Sub(r.changed) < forgetAfter) {
			add(r.name, r.partition)
		}
	}
	return owed
}
