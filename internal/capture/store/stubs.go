package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// A room with no records left may be shrunk to a stub: one key, apart from those of the rooms in use, so that
// a pass over those needn't meet it. Nothing is lost by that, and every read finds the room as it was.
//
//	index.StubKeys  room: as text, what index.RoomKeys had; then for each floor its replica, epoch and checkpoint
//
// The room's next save writes the usual keys again, which then stand. That leaves the stub where
// it is, so a reader with no lock that misses the usual keys always finds it.

// Stub is all that is kept of a room with no records.
type Stub struct {
	Room   string
	Claims []Claim
	Floors Floors
}

var errBadStub = errors.New("a stub has a floor with no claim, or floors out of order")

// HasNoRecords is true also of a room that is unknown.
func (r Room) HasNoRecords() bool {
	return !slices.ContainsFunc(r.Logs, func(l Log) bool {
		return slices.ContainsFunc(l.Runs, func(run Run) bool { return len(run.Extents)+len(run.Damaged) > 0 })
	})
}

// Shrink makes a stub of a room that has no records, if still approves of it as it is. A crash soon afterwards may undo that.
func (s *Store) Shrink(name string, still func(Room) bool) error {
	return s.writeStub(name, func(r *room) (Floors, error) {
		held := new(RoomMemory).summarize(r.runs)
		if len(r.runs) == 0 || r.isStub || !held.HasNoRecords() || !still(held) {
			return nil, nil
		}
		return loadFloors(s.index, name)
	})
}

// AdoptStub takes a peer's stub, and reports whether it has: it doesn't if the room is known,
// unless as a stub with just those claims. That becomes durable within seconds, and is in no feed.
func (s *Store) AdoptStub(stub Stub) (adopted bool, _ error) {
	given := room{name: stub.Room}
	given.addRuns(stub.Claims)
	for _, c := range stub.Claims {
		if _, err := s.options.MergeClaims(nil, c.Value); err != nil {
			return false, err
		}
		given.run(c.Replica, c.Epoch).claim = c.Value
	}
	for id, cuts := range stub.Floors {
		i, found := given.find(id.Replica, id.Epoch)
		if !found || len(cuts) == 0 || !slices.IsSortedFunc(cuts, func(a, b history.Checkpoint) int { return cmp.Compare(a.Pos, b.Pos) }) {
			return false, errBadStub
		}
		given.runs[i].held.Expired, given.runs[i].filed.Expired = cuts[len(cuts)-1].Pos, cuts[len(cuts)-1].Pos
	}
	err := s.writeStub(stub.Room, func(r *room) (Floors, error) {
		if adopted = len(given.runs) > 0 && (len(r.runs) == 0 || r.isStub && slices.EqualFunc(r.runs, given.runs, hasOnlyClaimOf)); !adopted {
			return nil, nil
		}
		r.runs = given.runs
		floors := Floors{}
		maps.Copy(floors, stub.Floors)
		return floors, nil
	})
	return adopted && err == nil, err
}

func hasOnlyClaimOf(held, given run) bool {
	return held.compare(given.replica, given.epoch) == 0 && bytes.Equal(held.claim, given.claim) && held.held.Expired == 0 && held.held.last() == nil
}

// writeStub stores a room as a stub, with the floors that prepare gives once the room is locked. With nil it does nothing.
func (s *Store) writeStub(name string, prepare func(*room) (Floors, error)) error {
	const usualBytes = 1 << 10
	if err := s.enterToWrite(); err != nil {
		return err
	}
	defer s.calls.leave()
	done, err := s.space.Book(usualBytes)
	if err != nil {
		return err
	}
	defer done()
	r, wasLoaded, err := s.rooms.load(name)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	if !wasLoaded { // a refill brings millions
		defer s.rooms.forget(r)
	}
	if err := s.journal.saveNotes(r); err != nil || s.options.Erased(name) {
		return err
	}
	replaces := len(r.runs) > 0 && !r.isStub
	floors, err := prepare(r)
	if err != nil || floors == nil {
		return err
	}
	defer s.log.noteBypass()
	r.isStub = true
	return s.health.Fail(s.index.Write(func(batch index.Batch) { s.journal.putStub(batch, r, floors, replaces) }))
}

// putStub writes a locked room's stub, in place of the usual keys if it has those.
func (j *journal) putStub(batch index.Batch, r *room, floors Floors, replaces bool) {
	stub := field.Text(nil, j.putPastRuns(batch, r))
	for _, id := range slices.SortedFunc(maps.Keys(floors), compareRuns) {
		for _, floor := range floors[id] {
			encoded, _ := floor.AppendBinary(nil)
			if stub = field.Text(field.Uints(field.Text(stub, id.Replica), id.Epoch), encoded); replaces {
				batch.Delete(appendPos(runPrefix(index.FloorKeys, id), floor.Pos))
			}
		}
	}
	if batch.Set(namedKey(index.StubKeys, r.name), stub); replaces {
		batch.Delete(namedKey(index.RoomKeys, r.name))
	}
}

func compareRuns(a, b RunID) int {
	return cmp.Or(strings.Compare(a.Replica, b.Replica), cmp.Compare(a.Epoch, b.Epoch))
}

// revive gives a locked stub the usual keys again. It comes before any change to them.
func (j *journal) revive(r *room) error {
	if !r.isStub {
		return nil
	}
	runs, _, err := loadStub(j.index, r.name) // those in memory may have changed already
	floors, unread := loadStubFloors(j.index, r.name)
	if err = errors.Join(err, unread); err != nil {
		return j.health.Fail(err)
	}
	r.isStub = false
	return j.index.Write(func(batch index.Batch) {
		for id, cuts := range floors {
			putCuts(batch, id, cuts)
		}
		batch.Set(namedKey(index.RoomKeys, r.name), runs)
	})
}

// loadStub returns the two parts of a room's, which are nil if it has none.
func loadStub(x *index.Index, room string) (runs, floors []byte, _ error) {
	encoded, err := x.Get(namedKey(index.StubKeys, room))
	if err != nil || encoded == nil {
		return nil, nil, err
	}
	in := field.NewReader(encoded)
	if runs = in.Bytes(); in.Failed() {
		return nil, nil, fmt.Errorf("a room's stub: %w", ErrIndex)
	}
	return runs, in.Rest(), nil
}

func loadStubFloors(x *index.Index, room string) (Floors, error) {
	_, encoded, err := loadStub(x, room)
	floors := Floors{}
	for in := field.NewReader(encoded); err == nil && !in.Done(); {
		var floor history.Checkpoint
		id := RunID{Room: room, Replica: in.Text(), Epoch: in.Uint()}
		if floor.UnmarshalBinary(in.Bytes()) != nil || in.Failed() {
			return nil, fmt.Errorf("a room's stub: %w", ErrIndex)
		}
		floors[id] = append(floors[id], floor)
	}
	return floors, err
}

// Stub returns a room's, or false if the room is unknown or in use.
func (s *Store) Stub(name string) (stub Stub, isStub bool, err error) {
	if err := s.calls.enter(); err != nil {
		return stub, false, err
	}
	defer s.calls.leave()
	var runs []run
	if r := s.rooms.resident(name, false); r != nil {
		defer r.mu.Unlock()
		runs, isStub = r.runs, r.isStub
	} else {
		runs, isStub, err = loadRuns(s.index, name)
	}
	if err != nil || !isStub || s.options.Erased(name) {
		return stub, false, err
	}
	for i := range runs {
		if runs[i].claim == nil || runs[i].held.last() != nil {
			return stub, false, nil
		}
		stub.Claims = append(stub.Claims, Claim{RunID{name, runs[i].replica, runs[i].epoch}, runs[i].claim})
	}
	stub.Room = name
	stub.Floors, err = loadStubFloors(s.index, name)
	return stub, err == nil, err
}
