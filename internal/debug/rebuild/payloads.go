package rebuild

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// A replica may have decoded a payload wrongly, and no replay can tell. So the path's payloads are held against the other logs'.

// rivals has, for each event of the path that another log has with another payload, those records.
// A record that all the others, at least two, agree against is left out.
type rivals map[history.Dot][]history.Place

// hearing is what the logs say of the path's payloads. It takes about eight bytes an event.
type hearing struct {
	origins  *history.Origins
	payloads map[history.Dot]*[payloadsInARow]uint64 // their hashes, by the first event of a row
	seconded *history.Cut                            // the events for which another log has the same
	heard    map[*timeline.Log]*history.Cut          // each log has one voice, also if it has gone back
	rivals   rivals
}

const payloadsInARow = 32

func rowOf(dot history.Dot) history.Dot {
	return history.Dot{Origin: dot.Origin, Seq: dot.Seq - dot.Seq%payloadsInARow}
}

func hashOfPayload(e *timeline.Entry) uint64 { return xxh3.Hash(e.Payload) | 1 }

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
	row := h.payloads[rowOf(e.Dot)]
	if row == nil {
		row = new([payloadsInARow]uint64)
		h.payloads[rowOf(e.Dot)] = row
	}
	row[e.Dot.Seq%payloadsInARow] = cmp.Or(row[e.Dot.Seq%payloadsInARow], hashOfPayload(e))
}

func (h *hearing) takeOther(e *timeline.Entry) {
	switch row := h.payloads[rowOf(e.Dot)]; {
	case row == nil || row[e.Dot.Seq%payloadsInARow] == 0 || !h.isNew(e):
	case row[e.Dot.Seq%payloadsInARow] == hashOfPayload(e):
		h.seconded.Add(e.Dot)
	default:
		h.rivals[e.Dot] = append(h.rivals[e.Dot], history.Place{Replica: e.Log.Replica, Pos: e.Pos})
	}
}

// findRivals reads the path, and then the records that aren't on it, from its start's events on.
func (p *path) findRivals() (rivals, error) {
	start, err := p.progressAt(p.start)
	if err != nil || len(p.forest.Room.Logs) == 1 {
		return nil, err
	}
	origins, onPath := start.Cut.Origins(), map[*timeline.Log]history.Positions{}
	h := hearing{origins, map[history.Dot]*[payloadsInARow]uint64{}, history.NewCut(origins), map[*timeline.Log]*history.Cut{}, rivals{}}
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
	return h.rivals, nil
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
