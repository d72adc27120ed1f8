package visit_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func TestAnIndexThatIsMadeOnTheWayReadsNothingAgainAndIsTheSame(t *testing.T) {
	const events, before = 3000, 1000
	for seed := range uint64(6) {
		config := sim.Config{Seed: seed, Events: events, Keys: 20 << seed, OwnHash: seed%2 == 0, CheckEvery: seed % 3 * 150, Listed: seed > 3, Lives: resyncAt(2000)}
		config.Faults = []sim.Fault{{Kind: sim.Drift, Event: 1500, Replicas: []int{1}, Key: "k0", Add: true}}[:seed/5]
		s, random := newStage(config), rand.New(rand.NewPCG(seed, 2))
		sweeper := s.sweeper()
		s.landThrough(before)
		sweep(t, sweeper)
		spent := s.costOf(func() {
			for through := before; through < len(s.logs[0]); {
				through += pace * (1 + random.IntN(2))
				s.landThrough(through)
				Must(sweeper.Sweep(t.Context(), room))
			}
			Must(sweeper.Visit(t.Context(), room, visit.Brief{NotPlain: true}))
		})
		if spent.Records > 14_500 && len(config.Faults) == 0 { // 12,600 in the spans that bring 6,000, and 5,000 more to read them again
			t.Errorf("room %d: the visits fetched %d records", seed, spent.Records)
		}
		got := s.indexes(t)
		s.marks.DropMarks(room, func(source.Mark) bool { return true })
		sweep(t, s.sweeper())
		Equal(t, fmt.Sprint("the indexes of room ", seed, " are as if read at once"), got == s.indexes(t), true)
	}
}

// indexes spells all that the stored ones say, and their rows.
func (s *stage) indexes(t *testing.T) string {
	var rows bytes.Buffer
	for _, mark := range Must(marks.Copy(t.Context(), s, room, 0)) {
		if strings.HasPrefix(mark.Key, "x/") {
			fmt.Fprintf(&rows, "%s %x\n", mark.Key, mark.Value)
		}
	}
	return s.spellBook(t) + rows.String()
}

// timeless follows as a node does that has yet to make blocks.
type timeless struct{ *stage }

func (s timeless) Follow(ctx context.Context, room string, sequels []source.Sequel) (func(), error) {
	done, err := source.Follow(ctx, s.stage, room, sequels)
	for _, sequel := range sequels {
		for i, record := range sequel.Records {
			copied := *record
			copied.Time, sequel.Records[i] = source.UnknownTime, &copied
		}
	}
	return done, err
}

func TestAClockThatStepsBackAfterFollowedRecordsIsSeenTo(t *testing.T) {
	s := newStage(sim.Config{Events: 6000, Replicas: 2, Keys: 32})
	own := s.logs[1]
	sweeper := visit.NewSweeper(timeless{s}, s, kv.Reducer{})
	s.landThrough(100)
	sweep(t, sweeper)
	for i := s.landed[1]; i < s.landed[1]+50; i++ {
		own[i].Time += int64(24 * time.Hour)
	}
	Check(s.Append(room, s.replicas[1], own[s.landed[1]:s.landed[1]+50]...))
	s.landed[1] += 50
	sweep(t, sweeper)
	s.landThrough(len(s.logs[0]))
	Must(sweeper.Visit(t.Context(), room, visit.Brief{NotPlain: true}))
	opened := Must(timeline.Open(t.Context(), s, room))
	opened.Clocks = marks.Clocks(t.Context(), s, room)
	Equal(t, "the last record by a time", Must(Must(opened.Log(s.replicas[1])).LastBy(time.Unix(0, own[5000].Time))), history.Pos(5001))
}
