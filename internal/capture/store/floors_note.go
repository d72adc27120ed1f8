package store

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// When something else has filled the disk, the index can't be flushed, and so can't be told of floors before
// their files go. They are then put in a file of their own, in the room that the first of those files leave,
// and the next opening takes them in. After a crash in between, the expired records count as damaged until a peer's floors are adopted.
//
//	| version: 1 | the last period that has gone | for each floor: room, replica, epoch, checkpoint | xxh3 of the above: 8 |
//
// If some floor keeps values, which takes level 3, the version is 2, and each floor ends with its own as text (spell_floors.go).
const (
	floorFile, floorDraft = "floors", "floors.new"
	floorNoteVersion      = 1
	valuesNoteVersion     = 2
)

// floorNote is what that file has to say.
type floorNote struct {
	index *index.Index

	gone atomic.Int64 // the last period whose files went without the index being told
	owed atomic.Bool  // some have gone since the file was written

	mu    sync.Mutex
	cuts  uint64            // so far
	rooms map[string]uint64 // with floors that the index has yet to flush, and the count of cuts at the last
}

// add is called once the index has been given a room's floors.
func (n *floorNote) add(room string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.rooms == nil {
		n.rooms = map[string]uint64{}
	}
	n.cuts++
	n.rooms[room] = n.cuts
}

// flushIndex makes all earlier writes to the index durable, and then forgets the rooms whose floors were among them.
func (n *floorNote) flushIndex() error {
	n.mu.Lock()
	before := n.cuts
	n.mu.Unlock()
	if err := n.index.Flush(); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.rooms, func(_ string, cut uint64) bool { return cut <= before })
	if len(n.rooms) == 0 {
		n.rooms = nil
	}
	return nil
}

func (n *floorNote) unflushed() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Keys(n.rooms))
}

// removeWithNoRoom deletes files whose runs have been cut in memory. It deletes no more of them before their floors are durable than makes room for those.
func (s *Store) removeWithNoRoom(files []blockFile, due int64) error {
	n := s.floorNote
	if len(files) == 0 && !n.owed.Load() {
		return nil
	}
	n.gone.Store(max(n.gone.Load(), due))
	note, err := s.encodeFloorNote()
	if err != nil {
		return err
	}
	for err = s.writeFloorNote(note); disk.Full(err) && len(files) > 0; err, files = s.writeFloorNote(note), files[1:] {
		n.owed.Store(true)
		if err := errors.Join(s.shelf.remove(files[0]), disk.SyncDir(s.options.FS, s.path(blockDir))); err != nil && !disk.Full(err) {
			return err
		}
	}
	if err == nil {
		n.owed.Store(false)
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = s.shelf.remove(files[i])
	}
	return err
}

func (s *Store) encodeFloorNote() ([]byte, error) {
	var noted, values [][]byte // for each floor
	for _, room := range s.floorNote.unflushed() {
		floors, err := loadFloors(s.index, room)
		if err != nil {
			return nil, err
		}
		for id, cuts := range floors {
			for _, floor := range cuts {
				kept, err := loadFloorValues(s.index, id, floor.Pos)
				if err != nil {
					return nil, err
				}
				encoded, _ := floor.AppendBinary(nil)
				noted = append(noted, field.Text(field.Uints(field.Text(field.Text(nil, id.Room), id.Replica), id.Epoch), encoded))
				values = append(values, appendValues(nil, kept))
			}
		}
	}
	note := field.Uints([]byte{floorNoteVersion}, uint64(s.floorNote.gone.Load()))
	if slices.ContainsFunc(values, func(v []byte) bool { return len(v) > 0 }) {
		note[0] = valuesNoteVersion
	}
	for i := range noted {
		if note = append(note, noted[i]...); note[0] == valuesNoteVersion {
			note = field.Text(note, values[i])
		}
	}
	return binary.BigEndian.AppendUint64(note, xxh3.Hash(note)), nil
}

func (s *Store) writeFloorNote(note []byte) error {
	fs := s.options.FS
	file, err := fs.Create(s.path(floorDraft), "")
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(note)) // a file may write on what it is given
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = fs.Rename(s.path(floorDraft), s.path(floorFile))
	}
	if err != nil {
		return errors.Join(err, fs.RemoveAll(s.path(floorDraft)))
	}
	return disk.SyncDir(fs, s.options.Dir)
}

// decodeFloorNote takes anything that isn't a whole note for one that says nothing.
func decodeFloorNote(note []byte) (gone int64, rooms map[string]Floors, values map[RunID]floorValues) {
	end := len(note) - 8
	if end < 1 || note[0] < floorNoteVersion || note[0] > valuesNoteVersion || binary.BigEndian.Uint64(note[end:]) != xxh3.Hash(note[:end]) {
		return 0, nil, nil
	}
	in := field.NewReader(note[1:end])
	gone, rooms, values = int64(in.Uint()), map[string]Floors{}, map[RunID]floorValues{}
	for !in.Done() {
		var floor history.Checkpoint
		id := RunID{Room: in.Text(), Replica: in.Text(), Epoch: in.Uint()}
		err, kept := floor.UnmarshalBinary(in.Bytes()), floorValues{replaces: true}
		if note[0] == valuesNoteVersion {
			kept.values = readValues(in.Bytes())
		}
		if values[id] = kept; err != nil || in.Failed() {
			return 0, nil, nil
		}
		if rooms[id.Room] == nil {
			rooms[id.Room] = Floors{}
		}
		rooms[id.Room][id] = append(rooms[id.Room][id], floor)
	}
	return gone, rooms, values
}

// takeInFloorNote moves what the file says into the index, if there is one, before the files that have gone are missed.
func (s *Store) takeInFloorNote() error {
	fs := &s.patient
	_ = fs.RemoveAll(s.path(floorDraft)) // the next note writes over it
	file, err := fs.Open(s.path(floorFile))
	if errors.Is(err, os.ErrNotExist) {
		return s.checkLengths()
	}
	var note []byte
	if err == nil {
		note, err = io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		err = errors.Join(err, file.Close())
	}
	if err != nil && !disk.Unreadable(err) {
		return err
	}
	gone, rooms, values := decodeFloorNote(note)
	s.floorNote.gone.Store(gone)
	for room, floors := range rooms {
		if !s.options.Erased(room) {
			if err := s.putFloors(room, floors, values); err != nil {
				return err
			}
		}
	}
	if err := s.checkLengths(); err != nil || s.flushIndex() != nil {
		return err // a store that has failed keeps the file
	}
	_ = s.health.Fail(errors.Join(fs.Remove(s.path(floorFile)), disk.SyncDir(fs, s.options.Dir)))
	return s.health.Fatal()
}
