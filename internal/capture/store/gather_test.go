package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// crowdedDisk has a fifth free.
func crowdedDisk() *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 30})
	return fs
}

// replicasOf returns three logs of the same events.
func replicasOf(room string, seed uint64, length int) (logs []*packtest.Log) {
	for _, replica := range []string{"a", "b", "c"} {
		logs = append(logs, packtest.NewKeyedLog(room, replica, seed, length))
	}
	return logs
}

func TestABacklogThatComesOutOfStepIsStoredOnceOnACrowdedDisk(t *testing.T) {
	const rooms, length = 20, 100
	stored := func(apart time.Duration, steps [3]history.Pos) (bytes int64) {
		bubble(t, func(t *testing.T) {
			s := openOn(t, crowdedDisk())
			var logs [rooms][]*packtest.Log
			for i := range logs {
				logs[i] = replicasOf(fmt.Sprint("r", i), uint64(i), length)
			}
			for replica, step := range steps {
				time.Sleep(apart)
				for from := history.Pos(1); from <= length; from += step {
					for i := range logs {
						put(t, s, logs[i][replica].Run(1, from, from+step-1))
					}
					if apart > 0 {
						Check(s.Flush(t.Context()))
					}
				}
			}
			time.Sleep(2 * time.Minute)
			bytes = s.Stats().BlockBytes
			time.Sleep(time.Hour - 3*time.Minute)
			for i := range logs {
				wantWhole(t, s, logs[i][2], 1)
			}
			time.Sleep(5 * time.Minute)
			Equal(t, "bytes after a retention", s.Stats().BlockBytes, int64(0))
		})
		return bytes
	}
	inStep := stored(0, [3]history.Pos{length, length, length})
	for _, steps := range [][3]history.Pos{{length, length, length}, {100, 10, 25}, {20, 50, 100}} {
		if got := stored(10*time.Minute, steps); got > inStep*5/4 {
			t.Errorf("in blocks of %v records it takes %d bytes, and in step %d", steps, got, inStep)
		}
	}
}

func TestGatheringLosesNothingAndExpiresNothingEarly(t *testing.T) {
	for seed := range uint64(6) {
		bubble(t, func(t *testing.T) {
			const length, retention = 400, 10 * time.Minute
			random, fs, logs := rand.New(rand.NewPCG(seed, 2)), crowdedDisk(), replicasOf("r", seed, length)
			open := func() *Store {
				return Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: retention, Level: shortLevel}))
			}
			s, sender := open(), packtest.Sender{}
			defer func() { _ = s.Close() }()
			arrivals := make([][]time.Time, len(logs))
			for slices.ContainsFunc(arrivals, func(a []time.Time) bool { return len(a) < length }) {
				if i := random.IntN(len(logs)); len(arrivals[i]) < length {
					from, to := history.Pos(len(arrivals[i])+1), history.Pos(min(len(arrivals[i])+1+random.IntN(30), length))
					if refused := Must(s.Append(t.Context(), packtest.PackShort(sender.Shorten(logs[i], 1, from, to)))); refused != nil {
						put(t, s, logs[i].Run(1, from, to))
					}
					arrivals[i] = append(arrivals[i], slices.Repeat([]time.Time{time.Now()}, int(to+1-from))...)
				}
				time.Sleep(time.Duration(random.IntN(40_000)) * time.Millisecond)
				if random.IntN(10) == 0 {
					left := fs.CrashClone(vfs.CrashCloneCfg{})
					left.TestingSetDiskUsage(Must(fs.GetDiskUsage("")))
					_ = s.Close()
					fs = left
					s = open()
				}
				for i, l := range logs {
					read := readable(t, s, l, 1)
					for n, arrived := range arrivals[i] {
						if age := time.Since(arrived); !read[n+1] && age < retention {
							t.Fatalf("seed %d: %s lacks %d, which is %v old", seed, l.Replica, n+1, age)
						}
					}
				}
			}
			time.Sleep(retention * 3 / 2)
			Equal(t, "bytes and damage at the end", [2]int64{s.Stats().BlockBytes, s.Stats().DamagedBlocks}, [2]int64{})
		})
	}
}

func TestLogsThatHaveEndedPutNoBlockOutOfStep(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, logs := openOn(t, crowdedDisk()), replicasOf("r", 1, 100)
		for ended := range 50 {
			put(t, s, packtest.NewKeyedLog("r", fmt.Sprint("ended", ended), 1, 10).Run(1, 1, 10))
		}
		shelve := func(from, to history.Pos, logs ...*packtest.Log) (isOutOfStep bool) {
			for _, l := range logs {
				put(t, s, l.Run(1, from, to))
			}
			Check(s.Flush(t.Context()))
			entries := entriesOf(s, logs[0])
			_, isOutOfStep, err := s.isOutOfStep(Must(s.shelf.get(nil, entries[len(entries)-1].at)).Data)
			return Must(isOutOfStep, err)
		}
		shelve(1, 20, logs...)
		Equal(t, "a block of all that go on", shelve(21, 60, logs...), false)
		shelve(61, 100, logs[0])
		Equal(t, "one that follows another log's", shelve(61, 100, logs[1]), true)
	})
}

func TestNothingIsGatheredWhileFarMoreIsFreeThanTheBlocksTake(t *testing.T) {
	for free, isGathered := range map[uint64]bool{50 << 30: false, 500 << 20: true} {
		bubble(t, func(t *testing.T) {
			fs := vfs.NewMem()
			fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 5 * free})
			s, logs := openOn(t, fs), replicasOf("r", 1, 100)
			for _, l := range logs {
				put(t, s, l.Run(1, 1, 100))
				Check(s.Flush(t.Context()))
			}
			time.Sleep(3 * expireEvery)
			Equal(t, "the logs share a block", entriesOf(s, logs[0])[0].at == entriesOf(s, logs[1])[0].at, isGathered)
		})
	}
}
