package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestASaveDoesNotWriteTheLogsThatHaveEnded(t *testing.T) {
	written := func(ended int) (bytes int) {
		bubble(t, func(t *testing.T) {
			s, l := openMerging(t, vfs.NewMem(), layersLevel), packtest.NewLog("r", "live", 1, 200)
			var claims []Claim
			for i := range ended {
				claims = append(claims, Claim{RunID{"r", fmt.Sprint("pod", i), 1}, make([]byte, 100)})
			}
			Check(s.Claim(claims))
			Check(s.journal.saveRooms())
			past := Must(s.index.Get(namedKey(index.PastKeys, "r")))
			for pos := history.Pos(1); pos <= l.End(); pos++ {
				put(t, s.Store, l.Run(1, pos, pos))
				Check(s.Flush(t.Context()))
				Check(s.journal.saveRooms())
				bytes += len(Must(s.index.Get(namedKey(index.RoomKeys, "r"))))
				if now := Must(s.index.Get(namedKey(index.PastKeys, "r"))); !slices.Equal(now, past) {
					bytes, past = bytes+len(now), now
				}
			}
		})
		return bytes
	}
	if few, many := written(100), written(1000); many > few*6/5 {
		t.Errorf("saves write %d bytes beside 100 logs, and %d beside 1,000", few, many)
	}
}

func TestTheIndexHasARoomsRunsAsTheyWereLastSaved(t *testing.T) {
	for seed := range uint64(6) {
		bubble(t, func(t *testing.T) {
			fs, random, level := vfs.NewMem(), rand.New(rand.NewPCG(seed, 1)), uint8(layersLevel-1)
			s := openMerging(t, fs, level)
			pick := func() RunID {
				return RunID{"r", fmt.Sprint("pod", random.IntN(10+10*int(seed))), 1 + random.Uint64N(3)}
			}
			for step := range 300 {
				switch id := pick(); random.IntN(30) {
				case 0:
					Check(s.Close())
					s = openMerging(t, fs, level)
				case 1, 2, 3:
					Check(s.Forget("r", id.Replica, map[uint64]history.Pos{1: 0, 2: 0}))
				default:
					Check(s.Claim([]Claim{{id, []byte{byte(random.IntN(200))}}}))
				}
				if step == 150 {
					level = layersLevel
					Check(s.Raise(level))
				}
				r := Must(s.journal.lockSaved("r"))
				held := appendRuns(nil, r.runs)
				r.mu.Unlock()
				stored, _, err := loadRuns(s.index, "r")
				Equal(t, "runs", appendRuns(nil, Must(stored, err)), held)
				if level < layersLevel { // an earlier release lets the past stand
					past := Must(readRuns(nil, Must(s.index.Get(namedKey(index.PastKeys, "r"))), true))
					for _, newest := range Must(readRuns(nil, Must(s.index.Get(namedKey(index.RoomKeys, "r"))), false)) {
						Equal(t, "both keys have a run", slices.ContainsFunc(past, func(p run) bool { return p.compare(newest.replica, newest.epoch) == 0 }), false)
					}
				}
			}
		})
	}
}
