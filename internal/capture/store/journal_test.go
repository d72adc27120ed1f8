package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// putBlocks makes a block of every ten positions, and leaves them in the journal alone.
func putBlocks(t *testing.T, s *Store, l *packtest.Log, from, to history.Pos) {
	for ; from < to; from += 10 {
		put(t, s, l.Run(1, from, from+9))
		s.drafter.sealDue(true)
		Check(s.backlog.awaitSealed(t.Context(), s.health.Context()))
	}
	Check(s.log.trim())
	Equal(t, "bytes in the write-ahead log", s.Stats().WALBytes, int64(0))
}

func entriesOf(s *Store, l *packtest.Log) (all []entry) {
	Check(s.entries(idOf(l, 1), 0, nil, func(e entry) bool { all = append(all, e); return true }))
	return all
}

func TestEntriesAreTheSameInRowsAndInTheJournal(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 600)
		s := openOn(t, fs)
		putBlocks(t, s, l, 1, 400)
		Check(s.journal.saveRooms())
		putBlocks(t, s, l, 401, 600)
		recovered, want := openOn(t, fs.CrashClone(vfs.CrashCloneCfg{})), entriesOf(s, l)
		Equal(t, "entries and notes", []int{len(want), int(s.journal.notes.Load()), int(recovered.journal.notes.Load())}, []int{60, 20, 20})
		Check(s.journal.saveRooms())
		for _, s := range []*Store{s, recovered} {
			wantWhole(t, s, l, 1)
			for pos := history.Pos(1); pos <= l.End(); pos += 3 {
				var forward, back []entry
				Check(s.entries(idOf(l, 1), pos, nil, func(e entry) bool { forward = append(forward, e); return true }))
				Check(s.entriesBack(idOf(l, 1), pos, func(e entry) bool { back = append(back, e); return true }))
				slices.Reverse(back)
				Equal(t, "entries", [][]entry{back, forward}, [][]entry{want[:(pos+9)/10], want[(pos-1)/10:]})
			}
		}
	})
}

func TestARestartUndoesNothingByItsJournal(t *testing.T) {
	l := packtest.NewLog("r", "a", 1, 100)
	for name, c := range map[string]struct {
		change func(*Store)
		left   int
	}{
		"drop":   {func(s *Store) { Must(s.Drop("r", false, func(Room) bool { return true })) }, 0},
		"expiry": {func(s *Store) { Check(s.Expire(l.Room, Floors{idOf(l, 1): {l.After[45]}})) }, 6},
		"idle":   {func(*Store) { time.Sleep(2 * time.Minute) }, 10},
		"rot": {func(s *Store) {
			at := entriesOf(s, l)[4].at
			file := Must(s.options.FS.OpenReadWrite(s.shelf.path(at.file), ""))
			Must(file.WriteAt([]byte("rot"), at.offset+frame.HeadSize))
			Check(file.Sync())
			Equal(t, "damaged blocks", Must(s.Scrub(context.Background(), 0)).DamagedBlocks, int64(1))
		}, 9},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				fs := vfs.NewCrashableMem()
				s := openOn(t, fs)
				putBlocks(t, s, l, 1, 100)
				c.change(s)
				Check(s.flushIndex())
				recovered := openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
				Equal(t, "entries and notes", []int{len(entriesOf(recovered, l)), int(recovered.journal.notes.Load())}, []int{c.left, 0})
				Equal(t, "room", Must(recovered.Room("r")), Must(s.Room("r")))
				readable(t, recovered, l, 1)
			})
		})
	}
}

func FuzzRow(f *testing.F) {
	f.Add(make([]byte, rowKeyBytes), location{size: 9}.append([]byte{3, 3, 1, 0}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if row := appendRow(nil, append(make([]byte, rowKeyBytes), key...), value); len(row) > len(value) {
			t.Errorf("%d bytes gave %d entries", len(value), len(row))
		}
	})
}
