package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
)

func noise(seed, size int) []byte {
	b := make([]byte, size)
	Must(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b))
	return b
}

func TestItsOwnIndexNeverFillsTheDisk(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const size, claimBytes = 16 << 20, 800
		s := Must(Open(Options{Dir: "data", FS: newSmall(size), Retention: time.Hour}))
		defer s.Close()
		taken := 0
		for refusals := 0; refusals < 5 && s.Err() == nil; time.Sleep(100 * time.Millisecond) {
			var claims []Claim
			for i := range 200 {
				claims = append(claims, Claim{RunID{fmt.Sprintf("%x", noise(taken+i, 8)), "a", 1}, noise(taken+i, claimBytes)})
			}
			if err := s.Claim(claims); errors.Is(err, ErrFull) {
				refusals++
				time.Sleep(5 * time.Second)
			} else {
				taken += len(claims)
			}
		}
		Equal(t, "failure", s.Err(), nil)
		Equal(t, "it has used most of the disk", taken*claimBytes > size/2, true)
	})
}

func TestMarksAreWrittenAgainWithLessFreeThanTheyTake(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const size, rooms, markBytes = 32 << 20, 3000, 4000
		fs := newSmall(size)
		s := Must(Open(Options{Dir: "data", FS: fs, Retention: time.Hour}))
		defer s.Close()
		mark := func(room, version int) {
			Check(s.PutMarks(fmt.Sprint("room ", room), []source.Mark{{Key: "k", Version: uint64(version), Value: noise(version*rooms+room, markBytes)}}))
		}
		for room := range rooms {
			mark(room, 1)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Hour / lapsesPerRetention)
		for room := 0; room < rooms; room += 100 {
			mark(room, 2)
		}
		Check(s.Flush(t.Context()))
		fs.size.Store(bytesUnder(fs, "data") + size/8)
		time.Sleep(time.Hour / lapsesPerRetention)
		Equal(t, "failure", s.Err(), nil)
		mark(0, 3)
		holdsReplaced := slices.ContainsFunc(Must(fs.List("data/index")), func(name string) bool {
			file := Must(fs.Open("data/index/" + name))
			defer file.Close()
			return bytes.Contains(Must(io.ReadAll(file)), noise(rooms+100, markBytes)[:32])
		})
		Equal(t, "a replaced mark is on the disk", holdsReplaced, false)
	})
}

func TestAStartInTheReserveTakesWritesOnceThereIsRoom(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 40)
		for pos := history.Pos(1); pos <= l.End(); pos++ { // each leaves a table, and some find a compaction due
			fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 20})
			s := openOn(t, fs)
			fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 20, AvailBytes: 4 << 20})
			time.Sleep(3 * time.Second)
			put(t, s, l.Run(1, pos, pos))
			fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 20})
			time.Sleep(3 * time.Second)
			Check(s.Close())
		}
	})
}
