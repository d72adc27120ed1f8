package truth_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	asking "example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/audit"
	"example.com/splitpoint/internal/debug/compare"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/rebuild"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

var shopsFlag = flag.Uint64("shops", 400, "rooms for each property of the mending commands")

// shopSeeds begins with rooms that got a wrong result once: by a guessed source, and by a wrong record that can't be replayed.
func shopSeeds() []uint64 {
	seeds := []uint64{378, 1011718}
	for i := range *shopsFlag {
		seeds = append(seeds, *firstFlag+i)
	}
	return seeds
}

// answerRate counts the questions that had an answer.
type answerRate struct{ asked, answered int }

func (a *answerRate) add(isAnswered bool) {
	if a.asked++; isAnswered {
		a.answered++
	}
}

func (a answerRate) String() string { return fmt.Sprintf("%d of %d", a.answered, a.asked) }

func (s *shop) compare(t *testing.T, mended reducer.Reducer, since, until source.Bound) (found compare.Result) {
	expect.Must(compare.Rooms(t.Context(), s, compare.Query{Reducer: mended, Since: since, Until: until}, func(r compare.Result) error { found = r; return nil }))
	return found
}

// checkComparison holds a result to the wrong outcomes from some time on. It returns what is wrong with it.
func (s *shop) checkComparison(found compare.Result, since int) string {
	var inRange, saved []int
	for _, fault := range s.wrong {
		if fault.time >= since && !s.hasExpired(fault.at) {
			if inRange = append(inRange, fault.event); !s.line(fault.at).isLost {
				saved = append(saved, fault.event)
			}
		}
	}
	switch {
	case found.Outcome == compare.Reproduced && len(inRange) > 0:
		return fmt.Sprintf("event %v is wrong", shopEvent(inRange[0]))
	case found.Outcome != compare.Differs:
		return ""
	case !slices.ContainsFunc(saved, func(n int) bool { return shopEvent(n) == *found.First }):
		return "that event is sound"
	case found.Reason == "" && *found.First != shopEvent(slices.Min(inRange)):
		return fmt.Sprintf("the first is %v", shopEvent(slices.Min(inRange)))
	}
	return ""
}

// checkRebuilt holds a state to the sound one. It may keep a fault only if retention has taken what shows that.
func (s *shop) checkRebuilt(server *shopServer, rebuilt *rebuild.Result) string {
	state := reducer.Map{}
	for _, c := range rebuilt.Restore.Changes {
		state[c.Key] = c.After
	}
	if s.whole {
		state = shopState(rebuilt.Restore.Extra.Snapshot)
	}
	want := server.sound
	if from := rebuilt.From; from.Pos > 0 {
		start := s.line(from)
		for _, fault := range start.faults {
			isUnseen := s.hasExpired(fault.at) || s.hasExpired(fault.source)
			if !isUnseen && !maps.EqualFunc(start.real, start.sound, bytes.Equal) {
				return fmt.Sprintf("it begins at %v, after the fault at %v", from, fault.at)
			}
		}
		want = maps.Clone(start.real)
		for _, o := range s.orders[start.events:] {
			applyOrder("sound", o, want)
		}
	}
	if !maps.EqualFunc(state, want, bytes.Equal) {
		return fmt.Sprintf("it gives %s, and not %s", shopJSON(state), shopJSON(want))
	}
	cut := expect.Must(history.ReadCut(new(history.Origins), rebuilt.Restore.Extra.Cut))
	if events := uint64(server.events + s.older["old"]); cut.Size() != events || cut.HasHoles() {
		return fmt.Sprintf("its cut has %d events, and not %d", cut.Size(), events)
	}
	return ""
}

func TestMendingGivesTheSoundStateOrRefuses(t *testing.T) {
	t.Parallel()
	var compared, rebuilt [2]answerRate // with something lost, and with nothing
	for _, seed := range shopSeeds() {
		s, mended, kind := newShop(seed), mendedShop{int(seed % 3)}, 0
		if s.hasLostNothing() {
			kind = 1
		}
		for _, second := range []int{0, s.deployed} {
			var since source.Bound
			if second > 0 {
				since.Time = shopTime(second)
			}
			found := s.compare(t, mended, since, source.Bound{})
			if compared[kind].add(found.Outcome != compare.Refused); found.Outcome == compare.Refused && kind == 1 {
				t.Logf("room %d: compare since %d refuses: %s", seed, second, found.Detail)
			} else if flaw := s.checkComparison(found, second); flaw != "" {
				t.Errorf("room %d: compare since %d says %s %v, but %s", seed, second, found.Outcome, found.First, flaw)
			}
			for _, server := range s.servers {
				result, err := rebuild.Replica(t.Context(), s, rebuild.Query{Room: roomName, Replica: server.at.Replica, Since: since, Replayer: replay.New(mended)})
				switch rebuilt[kind].add(err == nil); {
				case err == nil:
					if flaw := s.checkRebuilt(server, result); flaw != "" {
						t.Errorf("room %d: rebuild of %s since %d: %s", seed, server.at.Replica, second, flaw)
					}
				case !inspect.IsRefusal(err) && !errors.Is(err, rebuild.ErrUnknown):
					t.Errorf("room %d: rebuild of %s since %d fails: %v", seed, server.at.Replica, second, err)
				case kind == 1:
					t.Logf("room %d: rebuild of %s since %d refuses: %v", seed, server.at.Replica, second, err)
				}
			}
		}
	}
	t.Logf("with nothing lost, compare answers %v and rebuild %v; otherwise %v and %v", compared[1], rebuilt[1], compared[0], rebuilt[0])
	for _, rate := range []answerRate{compared[1], rebuilt[1]} {
		if allowed := float64(rate.asked) / 100; float64(rate.asked-rate.answered) > allowed+2*math.Sqrt(allowed) { // one in a hundred, within the sample's noise
			t.Errorf("with nothing lost, only %v questions are answered", rate)
		}
	}
}

// lacksRecords reports whether a verdict is refused for records that should have been kept.
func (s *shop) lacksRecords(t *testing.T, q verdict.Query) bool {
	q.Room, q.Reducer = roomName, mendedShop{}
	r, err := verdict.Bisect(t.Context(), s, q)
	return err == nil && r.Outcome == report.Refused && (r.Reason == source.Gap || r.Reason == source.Unflushed)
}

func TestNoReaderVouchesForARangeThatAVerdictRefuses(t *testing.T) {
	t.Parallel()
	var refused [3]int
	for _, seed := range shopSeeds() {
		s := newShop(seed)
		if s.hasLostNothing() {
			continue
		}
		if s.lacksRecords(t, verdict.Query{}) {
			refused[0]++
			if _, flaws, err := audit.Room(t.Context(), s, roomName); len(flaws) == 0 && err == nil {
				t.Errorf("room %d: verify finds it whole", seed)
			}
		}
		for range 4 {
			seconds := []int{s.IntN(s.now), s.IntN(s.now)}
			slices.Sort(seconds)
			var since, until source.Bound
			if s.chance(0.6) {
				since.Time = shopTime(seconds[0])
			}
			if s.chance(0.5) {
				until.Time = shopTime(seconds[1])
			}
			if s.lacksRecords(t, verdict.Query{Since: since, Until: until}) {
				if refused[1]++; s.compare(t, mendedShop{}, since, until).Outcome == compare.Reproduced {
					t.Errorf("room %d: compare from %v until %v says that it is reproduced", seed, since, until)
				}
			}
			replicas := slices.Sorted(maps.Keys(s.logs))
			s.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
			if s.lacksRecords(t, verdict.Query{Replicas: replicas[:2], Until: until}) {
				if refused[2]++; s.findsNoDifference(t, replicas[:2], until) {
					t.Errorf("room %d: diff of %v at %v says that no key differs", seed, replicas[:2], until)
				}
			}
		}
	}
	if t.Logf("verdicts that are refused, beside verify, compare and diff: %v", refused); slices.Contains(refused[:], 0) {
		t.Error("some reader was never put to the test")
	}
}

func (s *shop) findsNoDifference(t *testing.T, pair []string, at source.Bound) bool {
	cut := asking.Cut{Room: roomName, Replicas: pair}
	if !at.IsZero() {
		cut.At = []source.Bound{at}
	}
	found, _, err := asking.ReadAt(t.Context(), &asking.Asker{Source: s, Reducer: mendedShop{}}, cut, func(at []*inspect.Point) ([]inspect.Difference, error) {
		return inspect.Diff(at[0], at[1], inspect.StateQuery{})
	})
	return len(found) == 0 && err == nil
}
