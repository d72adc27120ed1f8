package repair

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// handOffRest is how many times its own length a hand-off rests. While records spill, most receipts fail.
const handOffRest = 20

// survey goes over the node's own rooms as they change.
type survey struct {
	local
	damage   *damage
	onDamage func()
	bookmark *holdings.Bookmark

	// Only step uses these.
	cursor        protocol.Cursor
	version       uint64 // of the map under which the strays are such
	damagedBlocks int64
	strays        strays
	handOffDue    time.Time

	surveyedMap atomic.Uint64 // stored after strayCount
	strayCount  atomic.Int64
	handedOff   atomic.Uint64
}

// Survey looks once for damage and for rooms that belong elsewhere, and hands off those that are due.
// Calls must not overlap.
func (r *Repairer) Survey(ctx context.Context) { r.survey.step(ctx) }

func (s *survey) step(ctx context.Context) {
	m := s.view.Map()
	if now := s.store.Stats().DamagedBlocks; now != s.damagedBlocks {
		s.cursor, s.damagedBlocks = protocol.Cursor{}, now
	}
	if !m.PlacesAs(s.version) {
		s.cursor = protocol.Cursor{}
		clear(s.strays)
	}
	if m.Version != s.version {
		s.version = m.Version
		for room := range s.strays { // a receipt holds under one map
			s.strays[room] = receipt{}
		}
		s.store.SetRetention(m.Retention)
	}
	// Where every node is a home to every room, no change makes a stray.
	if s.cursor == (protocol.Cursor{}) || len(m.Nodes) > m.HomeCount() {
		next, err := s.inspect(ctx, m, s.cursor, s.strays)
		if err != nil {
			s.warnUnlessStopping(ctx, "can't survey the store", err)
			return
		}
		s.cursor = next
	}
	if began := time.Now(); began.After(s.handOffDue) {
		s.warnUnlessStopping(ctx, "can't hand rooms off", s.handOff(ctx, m, s.strays))
		s.handOffDue = time.Now().Add(min(handOffRest*time.Since(began), keepAfterReceipts))
	}
	s.strayCount.Store(int64(len(s.strays)))
	s.surveyedMap.Store(m.Version)
	s.bookmark.Keep(m, func() []string { return slices.AppendSeq(slices.Clone(s.damage.surveyed()), maps.Keys(s.strays)) })
}

func (s *survey) warnUnlessStopping(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		s.log.Warn(message, "error", err)
	}
}

// inspect adds to strays, and from the zero cursor also lists the damaged rooms.
func (s *survey) inspect(ctx context.Context, m *cluster.Map, cursor protocol.Cursor, strays strays) (next protocol.Cursor, err error) {
	full := cursor == protocol.Cursor{}
	var damaged []string
	visit := func(rooms []string) error {
		return schedule.InSteps(ctx, s.schedule.Reading(schedule.Repair), rooms, func(name string) error {
			_, known := strays[name]
			suspect := !known && !m.IsHome(cluster.PartitionOf(name), s.name)
			if !suspect && !full {
				return nil
			}
			room, err := s.store.Room(name)
			if len(s.damage.in(name, room, true)) > 0 {
				damaged = append(damaged, name)
			}
			if suspect && s.isStray(m, summarize(name, room)) {
				strays[name] = receipt{}
			}
			return err
		})
	}
	if full && s.damagedBlocks == 0 {
		next, err = s.bookmark.Resume(m, visit)
	} else {
		next, err = s.rooms.EachChanged(cursor, visit)
	}
	if err == nil && full {
		s.damage.setRooms(slices.Compact(slices.Sorted(slices.Values(damaged))))
		if len(damaged) > 0 {
			s.onDamage()
		}
	}
	return next, err
}
