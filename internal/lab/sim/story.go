package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
)

// Story is a small room as what each replica does, with no values in it. So it
// can be edited, and then enacted in any Style.
type Story []Part

// Part is what one replica does, in order.
type Part struct {
	Replica string
	Acts    []Act
	Left    bool // members lines no longer list it
	Blank   bool // it opens a log, and has no acts
}

// Act is one thing that a replica does.
type Act struct {
	Kind    ActKind      `json:",omitzero"`
	ID      history.ID   `json:",omitzero"`
	Parents []history.ID `json:",omitempty"`
	Payload []byte       `json:",omitempty"`
	Time    int64

	Slip     Slip   `json:",omitzero"`
	Other    []byte `json:",omitempty"` // Mistaken: the payload that is really applied; Corrupt: the event's true one
	Snapshot int    `json:",omitzero"`  // joins each Load to its Save
	// Migrates says that a Load's payload is a change that every loader is meant to make.
	Migrates bool `json:",omitzero"`
	// Traced and Listed do for this act's record alone what a Style's From and Listed do for all. A check that is Traced gives its cut.
	Traced, Listed bool `json:",omitzero"`
}

// ActKind is what an act does.
type ActKind uint8

// The kinds of act.
const (
	Apply   ActKind = iota // an event that the replica holds is a duplicate, unless it is Dropped
	Mutate                 // applies the payload and records nothing; with none, changes state that only own_hash covers
	Inspect                // logs a check
	Save                   // takes a snapshot
	Load                   // restores one, which a payload spoils on the way
	Open                   // restores, at the empty cut, a state that is older than any event: what the payload makes of the empty one
)

// Slip is how applying a payload departs from the reducer.
type Slip uint8

// The slips. The zero value is none.
const (
	Dropped  Slip = iota + 1 // a repeated delivery is rightly left alone
	Ignored                  // the state stays as it was
	Mistaken                 // Other is applied in the payload's place
	Corrupt                  // the payload isn't the one that other replicas get
	Shallow                  // the keys of a cascade are listed, and left as they were
	Unlisted                 // they are left as they were, and not listed
)

// Tell runs a small room and returns its story. Enacted in the zero Style but
// for Listed, that gives the records that Generate does.
func Tell(config Config) (Story, error) {
	room, err := NewRoom(config)
	if err != nil {
		return nil, err
	}
	story := make(Story, len(room.replicas))
	snapshots := map[*snapshot]int{}
	var w scratch
	n := room.network
	for n.advance(never, 64); len(n.steps) > 0; n.advance(never, 64) {
		for i := range n.steps {
			s := &n.steps[i]
			r := &room.replicas[s.replica]
			if err := r.do(s, &w, func(int, *history.Record) error { return nil }); err != nil {
				return nil, err
			}
			if s.action == save {
				snapshots[s.snapshot] = len(snapshots)
			}
			if !s.firing.is(Skipped) {
				story[s.replica].Acts = append(story[s.replica].Acts, r.act(s, snapshots[s.snapshot]))
			}
		}
		n.steps = n.steps[:0]
	}
	for r := range story {
		story[r].Replica, story[r].Left = replicaNames[r], !n.peers[r].online
	}
	return story, nil
}

// act describes the step that the replica has just done.
func (r *replica) act(s *step, snapshot int) Act {
	switch s.action {
	case save:
		return Act{Kind: Save, Snapshot: snapshot}
	case restore:
		return Act{Kind: Load, Snapshot: snapshot, Time: r.record.Time}
	case check:
		return Act{Kind: Inspect, Time: r.record.Time}
	case apply, reapply, drift:
	}
	a := Act{ID: r.record.ID, Parents: slices.Clone(r.record.Parents), Payload: bytes.Clone(r.writer.payload), Time: r.record.Time}
	switch f := s.firing.fault; {
	case f == nil && s.action == reapply:
		a.Slip = Dropped
	case f == nil || f.Kind == Duplicate:
	case f.Kind == Drift:
		a.Kind, a.Payload = Mutate, r.corrupt(s)
	case f.Kind == Content:
		a.Slip, a.Payload, a.Other = Corrupt, r.corrupt(s), a.Payload
	case f.Ignore:
		a.Slip = Ignored
	default:
		a.Slip, a.Other = Mistaken, r.corrupt(s)
	}
	return a
}

// corrupt is the payload that a step's fault makes of its event's.
func (r *replica) corrupt(s *step) []byte {
	var w writer
	w.write(r.config, r.zipf, &s.event, cmp.Or(s.firing.fault.Amount, 1))
	return w.payload
}

// Moved returns the story with replicas going on under a new name, as "a2", from each restore that moves picks.
// One that first moves with another state than its last begins as "a1". Under its origin's name it would seem to have a missing run.
func (story Story) Moved(moves func() bool) (moved Story) {
	for _, part := range story {
		name, from, count := part.Replica, 0, 1
		for i, a := range part.Acts {
			if a.Kind == Load && i > 0 && moves() {
				if count == 1 && part.makesEvents() && !endWithSave(part.Acts[:i], a.Snapshot) {
					name += "1"
				}
				moved = append(moved, Part{Replica: name, Acts: part.Acts[from:i:i], Left: true})
				count++
				name, from = fmt.Sprint(part.Replica, count), i
			}
		}
		moved = append(moved, Part{Replica: name, Acts: part.Acts[from:], Left: part.Left})
	}
	return moved
}

func (p Part) makesEvents() bool {
	return slices.ContainsFunc(p.Acts, func(a Act) bool { return a.Kind == Apply && a.ID.Origin == p.Replica })
}

// Opened returns the story with an opening restore in each log that has none. All are of
// the state that a payload makes of the empty one.
func (story Story) Opened(payload []byte) Story {
	story = slices.Clone(story)
	for i, part := range story {
		if len(part.Acts) > 0 && part.Acts[0].Kind != Load {
			opening := Act{Kind: Open, ID: history.ID{Origin: "stored", Seq: 1}, Payload: payload}
			for _, a := range part.Acts {
				opening.Time = cmp.Or(opening.Time, a.Time)
			}
			story[i].Acts = append([]Act{opening}, part.Acts...)
		}
	}
	return story
}

// endWithSave reports whether some acts take a snapshot, and then only check and save.
func endWithSave(acts []Act, snapshot int) bool {
	for _, a := range slices.Backward(acts) {
		if a.Kind != Inspect && (a.Kind != Save || a.Snapshot == snapshot) {
			return a.Kind == Save
		}
	}
	return false
}
