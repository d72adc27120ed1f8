package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func blocksHold(fs disk.FS, content []byte) bool {
	return slices.ContainsFunc(Must(fs.List("data/blocks")), func(name string) bool {
		file := Must(fs.Open("data/blocks/" + name))
		defer file.Close()
		return strings.Contains(string(Must(io.ReadAll(file))), string(content))
	})
}

// shortenWithNoRoom leaves a file with 1-100 from an hour ago and 101-200 from now, under a retention of ten minutes. It returns the older block.
func shortenWithNoRoom(t *testing.T, fs *vfs.MemFS, l *packtest.Log) (*Store, []byte) {
	s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: 30 * 24 * time.Hour}))
	t.Cleanup(func() { _ = s.Close() })
	time.Sleep(time.Until(time.Unix(s.shelf.periodOf(s.Now()), 0))) // so that all lie in one file
	put(t, s, l.Run(1, 1, 100))
	time.Sleep(time.Hour)
	older := everything(s, l, 1)[0].Data
	put(t, s, l.Run(1, 101, 200))
	Must(s.Append(t.Context(), noisy(0, 1<<20)))
	Check(s.Flush(t.Context()))
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 10, TotalBytes: 1 << 30})
	time.Sleep(2 * time.Second)
	Equal(t, "the older block is on the disk", blocksHold(fs, older), true)
	s.SetRetention(10 * time.Minute)
	return s, older
}

func TestWithNoRoomAFilesOlderRecordsGoBeforeItsNewest(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 200)
		s, older := shortenWithNoRoom(t, fs, l)
		time.Sleep(3 * time.Minute)
		Equal(t, "expired", holdingOf(s, l, 1).Expired, history.Pos(100))
		Equal(t, "the older block is on the disk", blocksHold(fs, older), false)
		Equal(t, "the first newer record that is lacking", slices.Index(readable(t, s, l, 1)[101:], false), -1)
		Equal(t, "damage", Must(s.Scrub(t.Context(), 0)).DamagedBlocks, int64(0))
	})
}

func TestAnIndexThatIsBuiltFromTwoNamesOfAFileKeepsItsNewerRecords(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 200)
		s, _ := shortenWithNoRoom(t, fs, l)
		time.Sleep(expireEvery)
		Equal(t, "names", len(Must(fs.List("data/blocks"))), 2)
		Check(errors.Join(s.Close(), fs.RemoveAll("data/index")))
		s = Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: 10 * time.Minute}))
		defer s.Close()
		time.Sleep(30 * time.Minute) // its clock resumes from the older block
		Equal(t, "the first newer record that is lacking", slices.Index(readable(t, s, l, 1)[101:], false), -1)
	})
}

func TestADiskThatOthersHaveFilledStillExpires(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		bubble(t, func(t *testing.T) {
			fs, l := newSmall(1<<30), packtest.NewLog("r", "a", 1, 300)
			s := openOn(t, fs)
			put(t, s, l.Run(1, 1, 100))
			Must(s.Append(t.Context(), noisy(0, 2<<20)))
			time.Sleep(30 * time.Minute)
			put(t, s, l.Run(1, 101, 200))
			Check(s.Flush(t.Context()))
			fs.size.Store(bytesUnder(fs, "data"))
			if restarted {
				_ = s.Close()
				s = openOn(t, fs)
			}
			time.Sleep(25 * time.Minute)
			Equal(t, "failed and mendable, while nothing is due", []bool{errors.Is(s.Err(), ErrFull), s.Mendable()}, []bool{true, false})
			time.Sleep(15 * time.Minute)
			Equal(t, "mendable", s.Mendable(), true)
			floor := Must(s.Checkpoint(idOf(l, 1), 100))
			_ = s.Close()

			s = openOn(t, fs)
			held := holdingOf(s, l, 1)
			Equal(t, "expired and damaged", []any{held.Expired, len(held.Damaged), s.Stats().DamagedBlocks}, []any{history.Pos(100), 0, int64(0)})
			Equal(t, "the floor", Must(s.Checkpoint(idOf(l, 1), 100)), floor)
			put(t, s, l.Run(1, 201, 300))
			Equal(t, "the first record that is lacking", slices.Index(readable(t, s, l, 1)[101:], false), -1)
			Equal(t, "the note stays", slices.Contains(Must(fs.List("data")), "floors"), false)
		})
	}
}

func TestFloorsOutliveStartsOnADiskThatStaysFull(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newSmall(1 << 30)
		logs := []*packtest.Log{packtest.NewLog("q", "a", 1, 100), packtest.NewLog("r", "a", 1, 100)}
		s := openOn(t, fs)
		for i, l := range logs {
			put(t, s, l.Run(1, 1, 100))
			Must(s.Append(t.Context(), noisy(i, 1<<20)))
			time.Sleep(20 * time.Minute)
		}
		for range logs { // each time one room expires, and the room that it leaves is taken
			fs.size.Store(bytesUnder(fs, "data"))
			_ = s.Close()
			s = openOn(t, fs)
			time.Sleep(25 * time.Minute)
			fs.size.Store(bytesUnder(fs, "data"))
		}
		time.Sleep(time.Hour)
		Equal(t, "bytes of blocks", bytesUnder(fs, "data/blocks"), int64(0))
		_ = s.Close()
		fs.size.Store(1 << 30)
		s = openOn(t, fs)
		for _, l := range logs {
			Equal(t, "room "+l.Room, holdingOf(s, l, 1), Holding{Expired: 100, Extents: nil})
		}
	})
}

func TestFloorsAreNotedOnceTheRoomThatWasTakenComesBack(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		bubble(t, func(t *testing.T) {
			fs, l := newSmall(1<<30), packtest.NewLog("r", "a", 1, 100)
			s := openOn(t, fs)
			put(t, s, l.Run(1, 1, 100))
			Check(s.Flush(t.Context()))
			fs.size.Store(0)
			time.Sleep(2 * time.Hour)
			synctest.Wait() // for the pass that is due at this very moment, which must still find no room
			fs.size.Store(1 << 30)
			Equal(t, "bytes of blocks, and mendable", []any{bytesUnder(fs, "data/blocks"), s.Mendable()}, []any{int64(0), false})
			if !stopped {
				time.Sleep(2 * expireEvery)
				Equal(t, "mendable", s.Mendable(), true)
			}
			_ = s.Close()
			Equal(t, "held", holdingOf(openOn(t, fs), l, 1), Holding{Expired: 100})
		})
	}
}

func FuzzFloorNote(f *testing.F) {
	f.Add([]byte("\x05\x01r\x01a\x01\x00"))
	f.Fuzz(func(t *testing.T, body []byte) {
		note := append([]byte{floorNoteVersion}, body...)
		if gone, rooms, _ := decodeFloorNote(note); gone != 0 || rooms != nil {
			t.Error("a note with no checksum was read")
		}
		_, rooms, _ := decodeFloorNote(binary.BigEndian.AppendUint64(note, xxh3.Hash(note)))
		for room, floors := range rooms {
			for id, cuts := range floors {
				if id.Room != room || len(cuts) == 0 {
					t.Errorf("room %q has %d floors of %v", room, len(cuts), id)
				}
			}
		}
	})
}

func TestADiskThatTheStoreHasFilledGetsTheRoomOfDroppedRoomsBack(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newSmall(16 << 20)
		s := Must(Open(Options{Dir: "data", FS: fs, Memory: 64 << 20}))
		defer s.Close()
		rooms := 0
		for ; ; rooms++ {
			if _, err := s.Append(t.Context(), noisy(rooms, 100<<10)); err != nil {
				break
			}
			Check(s.Flush(t.Context()))
		}
		full := bytesUnder(fs, "data/blocks")
		for room := 0; room < rooms; room += 2 {
			Must(s.Drop(fmt.Sprint("room ", room), false, func(Room) bool { return true }))
		}
		time.Sleep(time.Minute)
		if now := bytesUnder(fs, "data/blocks"); now > full*6/10 || s.Refuses() {
			t.Fatalf("of %d bytes it still has %d, and refuses writes: %v", full, now, s.Refuses())
		}
		for room := 1; room < rooms; room += 2 {
			Equal(t, "blocks of a room that stays", len(Must(s.Read(fmt.Sprint("room ", room), []Want{{"a", 1, 1, 1}}, 1))), 1)
		}
	})
}

func TestAShorterRetentionFreesADiskThatOthersHaveFilled(t *testing.T) {
	for _, newerOnly := range []bool{false, true} {
		bubble(t, func(t *testing.T) {
			fs, old, young := newSmall(1<<30), packtest.NewLog("q", "a", 1, 100), packtest.NewLog("r", "a", 1, 100)
			open := func(retention time.Duration) *Store {
				s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: retention}))
				t.Cleanup(func() { _ = s.Close() })
				return s
			}
			s := open(30 * 24 * time.Hour)
			time.Sleep(time.Until(time.Unix(s.shelf.periodOf(s.Now()), 0)))
			put(t, s, old.Run(1, 1, 100))
			Must(s.Append(t.Context(), noisy(0, 2<<20)))
			Check(s.Flush(t.Context()))
			_ = s.Close()
			s = open(30 * 24 * time.Hour) // which begins another file
			time.Sleep(time.Hour)
			put(t, s, young.Run(1, 1, 100))
			Check(s.Flush(t.Context()))
			fs.size.Store(bytesUnder(fs, "data") - 100<<10)
			_ = s.Flush(t.Context())
			Equal(t, "failed", errors.Is(s.Err(), ErrFull), true)

			s.SetRetention(10 * time.Minute)
			time.Sleep(map[bool]time.Duration{true: 5 * time.Minute, false: 15 * time.Minute}[newerOnly])
			Equal(t, "files", len(Must(fs.List("data/blocks"))), map[bool]int{true: 1}[newerOnly])
			_ = s.Close()
			fs.size.Store(1 << 30)
			s = open(10 * time.Minute)
			Equal(t, "the old room", holdingOf(s, old, 1), Holding{Expired: 100})
			if newerOnly {
				wantWhole(t, s, young, 1)
			} else {
				Equal(t, "the young room", holdingOf(s, young, 1), Holding{Expired: 100})
			}
		})
	}
}
