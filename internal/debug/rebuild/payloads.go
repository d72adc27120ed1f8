package rebuild

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A replica may have decoded a payload wrongly, and no replay can tell. So the path's payloads are held against the other logs'.

// rivals has, for each event of the path that another log has with another payload, those records.
// A record that all the others, at least two, agree against is left out.
type rivals map[history.Dot][]history.Place

// hearing is what the logs say of the path's payloads. It takes about eight bytes an event.
type hearing struct {
	origins  *history.Origins
	payloads map[history.Dot]*[payloadsInARow]uint64 // their hashes, by the first event of a row
	seconded *history.Cut                            // the events for which another replica has the same
	names    map[*timeline.Log]*timeline.Log         // see namesOf
	given    map[*timeline.Log]*history.Cut          // the path's events, by the first name of the replica that gave them
	heard    map[*timeline.Log]*history.Cut          // each log has one voice, also if it has gone back
	rivals   rivals
}

const payloadsInARow = 32

func rowOf(dot history.Dot) history.Dot {
	return history.Dot{Origin: dot.Origin, Seq: dot.Seq - dot.Seq%payloadsInARow}
}

func hashOfPayload(e *timeline.Entry) uint64 { return xxh3.Hash(e.Payload) | 1 }

// namesOf maps to one log all that may be of one replica. A log that has loaded the snapshot of one that no longer runs may be its new name.
func namesOf(forest *lineage.Forest) map[*timeline.Log]*timeline.Log {
	names := map[*timeline.Log]*timeline.Log{}
	var first func(*timeline.Log) *timeline.Log
	first = func(l *timeline.Log) *timeline.Log {
		if former := names[l]; former != nil && former != l {
			names[l] = first(former)
			return names[l]
		}
		return l
	}
	for _, life := range forest.Lives {
		if life.Source == nil || life.Source.Log.Tail == source.Live {
			continue
		} else if onlyBeginsAlike := life.Inferred && life.From == life.Source.Begins; !onlyBeginsAlike {
			later, former := first(life.Log), first(life.Source.Log)
			names[later] = former
		}
	}
	for _, l := range forest.Room.Logs {
		names[l] = first(l)
	}
	return names
}

// givenBy returns the events that a log's replica has given the path, under any name.
func (h *hearing) givenBy(l *timeline.Log) *history.Cut {
	if h.given[h.names[l]] == nil {
		h.given[h.names[l]] = history.NewCut(h.origins)
	}
	return h.given[h.names[l]]
}

// isNew reports whether a record is its log's first of an event, and notes it.
func (h *hearing) isNew(e *timeline.Entry) bool {
	if h.heard[e.Log] == nil {
		h.heard[e.Log] = history.NewCut(h.origins)
	}
	if !hasOwnPayload(e) || h.heard[e.Log].Has(e.Dot) {
		return false
	}
	h.heard[e.Log].Add(e.Dot)
	return true
}

func (h *hearing) takeFromPath(e *timeline.Entry) {
	if !h.isNew(e) {
		return
	}
	h.givenBy(e.Log).Add(e.Dot)
	row := h.payloads[rowOf(e.Dot)]
	if row == nil {
		row = new([payloadsInARow]uint64)
		h.payloads[rowOf(e.Dot)] = row
	}
	row[e.Dot.Seq%payloadsInARow] = cmp.Or(row[e.Dot.Seq%payloadsInARow], hashOfPayload(e))
}

func (h *hearing) takeOther(e *timeline.Entry) {
	isItsLog := func(at history.Place) bool { return at.Replica == e.Log.Replica }
	switch row := h.payloads[rowOf(e.Dot)]; {
	case row == nil || row[e.Dot.Seq%payloadsInARow] == 0 || !hasOwnPayload(e):
	case row[e.Dot.Seq%payloadsInARow] != hashOfPayload(e):
		h.isNew(e) // it seconds nothing now
		if !slices.ContainsFunc(h.rivals[e.Dot], isItsLog) {
			h.rivals[e.Dot] = append(h.rivals[e.Dot], history.Place{Replica: e.Log.Replica, Pos: e.Pos})
		}
	case h.isNew(e) && !h.givenBy(e.Log).Has(e.Dot):
		h.seconded.Add(e.Dot)
	}
}

// findRivals reads the path, and then the records that aren't on it, from its start's events on.
func (p *path) findRivals() (rivals, error) {
	start, err := p.progressAt(p.start)
	if err != nil || len(p.forest.Room.Logs) == 1 {
		return nil, err
	}
	origins, onPath := start.Cut.Origins(), map[*timeline.Log]history.Positions{}
	h := hearing{
		origins: origins, payloads: map[history.Dot]*[payloadsInARow]uint64{}, seconded: history.NewCut(origins), names: namesOf(p.forest),
		given: map[*timeline.Log]*history.Cut{}, heard: map[*timeline.Log]*history.Cut{}, rivals: rivals{},
	}
	for e, err := range p.records() {
		if err != nil {
			return nil, err
		}
		h.takeFromPath(e)
		onPath[e.Log] = onPath[e.Log].Add(e.Pos, e.Pos)
	}
	for _, life := range p.forest.Lives {
		first, err := scope.FirstOutside(life, start.Cut)
		if err != nil {
			return nil, err
		}
		for _, span := range history.Between(first, life.End).Without(onPath[life.Log]) {
			for e, err := range life.Log.Scan(span.From, span.To) {
				if err != nil {
					return nil, err
				}
				h.takeOther(e)
			}
		}
	}
	maps.DeleteFunc(h.rivals, func(dot history.Dot, others []history.Place) bool { return len(others) == 1 && h.seconded.Has(dot) })
	return h.rivals, h.requireNoSilentPeer(p)
}

// requireNoSilentPeer fails if no other replica has an event's payload, and a silent one may yet send another.
// A log that may only be the path's former name is no peer, unless it is still a member.
func (h *hearing) requireNoSilentPeer(p *path) error {
	alone, room := history.NewCut(h.origins), p.forest.Room
	for _, given := range h.given {
		alone = alone.Union(given.Without(h.seconded))
	}
	var tails []source.Missing
	for _, l := range room.Logs {
		isFormerName := h.names[l] == h.names[p.legs[len(p.legs)-1].Log] && !slices.Contains(room.Members, l.Replica)
		if isFormerName || l.Tail != source.Silent && l.Tail != source.Unreachable {
			continue
		}
		if saved, err := l.ProgressAt(l.End); err != nil {
			return err
		} else if !saved.Cut.Contains(alone) {
			tails = append(tails, scope.Tail(l, 0))
		}
	}
	if len(tails) == 0 {
		return nil
	}
	return fmt.Errorf("%w, which may have another payload for an event that no other replica has saved", inspect.Lacking(tails))
}

// hasOwnPayload reports whether a record is of an event, and has nothing but that in its payload.
func hasOwnPayload(e *timeline.Entry) bool {
	return e.Kind == history.Event && !replay.IsLateRejection(e.Record)
}

// requireOneEffect fails if another log's payload for the next event would leave another state.
func (r *rebuilder) requireOneEffect(e *timeline.Entry) error {
	for _, at := range r.rivals[e.Dot] {
		theirs, err := r.forest.Entry(at)
		if err != nil {
			return err
		}
		own, err := r.state.try(e)
		if err != nil {
			return err
		}
		other, err := r.state.try(theirs)
		if err != nil && !errors.Is(err, ErrUnknown) {
			return err
		} else if err != nil || !maps.Equal(own, other) {
			return fmt.Errorf("%w: replica %q has another payload for it, at position %d, and either may be garbled; name a replica whose payload all the others but one have too, or give a --since past it on one that was sound",
				ErrUnknown, at.Replica, at.Pos)
		}
	}
	return nil
}
