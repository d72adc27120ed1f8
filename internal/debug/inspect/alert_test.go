package inspect

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
)

func find(t *testing.T, src source.Source, x, y string) (*Alert, error) {
	return FindHashes(t.Context(), src, AlertQuery{Room: "room", Hashes: [2]string{x, y}})
}

func places(a *Alert) string { return fmt.Sprint(a.States()) }

func owned(pos history.Pos, second int64, hash string) history.Record {
	return history.Record{Pos: pos, ID: history.ID{Origin: "u", Seq: uint64(pos)}, Payload: []byte("0"), Time: second * 1e9, Extra: &history.Extra{OwnHash: hash}}
}

func TestAHashThatRecursMeansItsNearestPlace(t *testing.T) {
	for seed := range uint64(60) {
		random, src := rand.New(rand.NewPCG(seed, 0)), &memory.Source{}
		q := AlertQuery{Room: "room", Hashes: [2]string{"x", "y"}}
		moment := int64(1 << 30)
		if seed%2 == 0 {
			moment = random.Int64N(200_000)
			q.Around = time.Unix(moment, 1e8) // so that no two places are as near
		}
		named := seed%3 == 0
		if named {
			q.Hashes[1] = "b=y"
		}
		// The plain twin: each replica's nearest place for each hash.
		nearest := map[string]map[string]history.Record{"x": {}, "y": {}}
		distance := func(r history.Record) int64 { return max(r.Time-moment*1e9-1e8, moment*1e9+1e8-r.Time) }
		for i, replica := range []string{"a", "b", "c"} {
			var log []history.Record
			for pos, end := 1, 3000+random.IntN(4000); pos <= end; pos++ {
				r := owned(history.Pos(pos), int64(30*pos+i), "")
				if pos == 7 || pos == 8 || random.IntN(3000) == 0 {
					r.Extra.OwnHash = []string{"x", "y"}[pos%2]
					if best, seen := nearest[r.Extra.OwnHash][replica]; !seen || distance(r) < distance(best) {
						nearest[r.Extra.OwnHash][replica] = r
					}
				}
				log = append(log, r)
			}
			Check(src.Append("room", replica, log...))
		}
		var want string
		var least [2]int64
		for a, x := range nearest["x"] {
			for b, y := range nearest["y"] {
				far := [2]int64{max(distance(x), distance(y)), min(distance(x), distance(y))}
				if a != b && (!named || b == "b") && (want == "" || far[0] < least[0] || far[0] == least[0] && far[1] < least[1]) {
					want, least = fmt.Sprint([]history.Place{{Replica: a, Pos: x.Pos}, {Replica: b, Pos: y.Pos}}), far
				}
			}
		}
		Equal(t, fmt.Sprint("seed ", seed), places(Must(FindHashes(t.Context(), src, q))), want)
	}
}

func TestHashesAreFoundInEveryForm(t *testing.T) {
	f := simulate(t, sim.Config{})
	a, b := f.hashes(0), f.hashes(1)
	alert := Must(find(t, f.src, "a="+a[3000].String(), "b="+b[3000].String()))
	Equal(t, "state hashes", places(alert), "[{a 3000} {b 3000}]")

	src, whole := &memory.Source{}, owned(1, 1, "")
	whole.Extra.Whole, whole.Changes = true, []history.Change{{Key: history.WholeKey, After: []byte(`"9f86"`)}}
	Check(src.Append("room", "a=", owned(1, 1, "bWluZQ=="), owned(2, 2, "later")))
	Check(src.Append("room", "b", whole))
	Equal(t, "own and whole hashes", places(Must(find(t, src, "a==bWluZQ==", "9f86"))), "[{a= 1} {b 1}]")
	Equal(t, "two of one replica", places(Must(find(t, src, "bWluZQ==", "later"))), "[{a= 1} {a= 2}]")
}

func TestAHashThatIsNotFoundIsRefusedOnlyIfItMayBeMissing(t *testing.T) {
	src := &memory.Source{}
	Check(src.Append("room", "a", owned(1, 1, "a1"), owned(2, 2, "a2")))
	Check(src.Append("room", "b", owned(1, 1, "b1"), owned(1<<60, 3, "b3")))
	Check(src.Append("room", "c", owned(1, 1, "c1")))
	src.SetTail("room", "c", source.Silent)
	gap := fmt.Sprintf(`replica "b" lacks positions 2-%d (gap)`, 1<<60-1)
	for hashes, want := range map[[2]string]string{
		{"a1", "b1"}:         "[{a 1} {b 1}]",
		{"c1", "b3"}:         fmt.Sprintf("[{c 1} {b %d}]", 1<<60),
		{"a1", "b=none"}:     gap,
		{"a1", "c=none"}:     `replica "c" lacks positions from 2 on (unflushed)`,
		{"a1", "none"}:       gap + `; replica "c" lacks positions from 2 on (unflushed)`,
		{"a=b1", "b1"}:       "a wrong call",
		{"a=none", "b=none"}: "a wrong call",
		{"a1", "d=b1"}:       "a wrong call",
	} {
		got := "a wrong call"
		if alert, err := find(t, src, hashes[0], hashes[1]); err == nil {
			got = places(alert)
		} else if errors.As(err, new(*source.MissingError)) && alert.Meaning == NotFound {
			got = err.Error()
		}
		Equal(t, fmt.Sprint(hashes), got, want)
	}
}

func TestASearchWaitsForAReplicaThatHasJustLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		src := &memory.Source{}
		Check(src.Append("room", "a", owned(1, 1, "a1")))
		time.AfterFunc(time.Second/2, func() { Check(src.Append("room", "b", owned(1, 1, "b1"))) })
		alert := Must(FindHashes(t.Context(), src, AlertQuery{Room: "room", Hashes: [2]string{"a=a1", "b=b1"}, Grace: time.Second}))
		Equal(t, "places", places(alert), "[{a 1} {b 1}]")
	})
}

func TestAStateHashAfterAGapIsNotTheReplicas(t *testing.T) {
	src, set := &memory.Source{}, owned(1, 1, "")
	set.Changes = []history.Change{{Key: "k", After: []byte("1")}}
	Check(src.Append("room", "a", set))
	Check(src.Append("room", "b", set, owned(3, 3, ""), owned(5, 5, "")))
	hash := history.KeyHash("k", []byte("1")).String()
	Equal(t, "places", places(Must(find(t, src, "a="+hash, "b="+hash))), "[{a 1} {b 1}]")
}

func TestWalkAsksForOneCheckpointHoweverManyGaps(t *testing.T) {
	src := &countingSource{Source: &memory.Source{}}
	var log []history.Record
	for pos := history.Pos(1); pos < 4000; pos += 2 {
		log = append(log, owned(pos, 1, ""))
	}
	Check(src.Append("room", "a", log...))
	visited := 0
	Check(Walk(Must(Open(t.Context(), src, "room")).Logs[0], 1, 4000, func(*timeline.Entry, history.StateHash) error { visited++; return nil }))
	if visited != len(log) || src.checkpoints.Load() > 1 {
		t.Errorf("%d records took %d checkpoints", visited, src.checkpoints.Load())
	}
}

type countingSource struct {
	*memory.Source
	checkpoints atomic.Int64
}

func (s *countingSource) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	s.checkpoints.Add(1)
	return s.Source.Checkpoint(ctx, room, replica, pos)
}

func TestSettle(t *testing.T) {
	healed, lags := &report.Culprit{Healed: report.Healed}, []report.Behind{{Replica: "a", Events: 2}}
	for _, c := range []struct {
		report report.Report
		want   string
	}{
		{report.Report{Outcome: report.Agree}, "same 0 0"},
		{report.Report{Outcome: report.Agree, Behind: lags}, "behind 0 2"},
		{report.Report{Outcome: report.Split, Culprit: healed, Behind: lags}, "behind 0 2"},
		{report.Report{Outcome: report.Split, Culprit: &report.Culprit{}, Behind: lags}, "diverged 0 2"},
		{report.Report{Outcome: report.Split, Culprit: healed, Lasting: &report.Culprit{}}, "diverged 0 0"},
		{report.Report{Outcome: report.Refused}, "incomparable 0 0"},
	} {
		alert := Alert{Hashes: [2]Sighting{{Replica: "a"}, {Replica: "b"}}}
		alert.Settle(&c.report)
		Equal(t, "alert", fmt.Sprint(alert.Meaning, " ", alert.Hashes[0].Ahead, alert.Hashes[1].Ahead), c.want)
	}
}

func TestAHashThatIsNowhereWaitsOnlyForAReplicaThatMayBeLoading(t *testing.T) {
	for hash, want := range map[string]time.Duration{"a=none": 0, "none": 0, "b=none": time.Second, "c=none": time.Second} {
		synctest.Test(t, func(t *testing.T) {
			src, asked := &memory.Source{}, time.Now()
			Check(src.Append("room", "a", owned(1, 1, "a1")))
			Check(src.Append("room", "b", owned(1, 1, "b1")))
			src.SetTail("room", "a", source.Live)
			_, err := FindHashes(t.Context(), soleMember{src}, AlertQuery{Room: "room", Hashes: [2]string{"a=a1", hash}, Grace: time.Second})
			Equal(t, "it fails", err != nil, true)
			Equal(t, hash, time.Since(asked), want)
		})
	}
}

// soleMember has the first log running, with no other member.
type soleMember struct{ *memory.Source }

func (s soleMember) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	head.Logs[0].Running, head.Logs[0].Members = true, []string{head.Logs[0].Replica}
	return head, err
}

func TestAHashThatIsNotWhereItWasSaidToBeIsFoundElsewhere(t *testing.T) {
	src := &memory.Source{}
	Check(src.Append("room", "a", owned(1, 1, "a1"), owned(2, 2, "a2")))
	Check(src.Append("room", "b", owned(1, 1, "b1")))
	for hash, want := range map[string]string{
		"a:1=a2": `the hash "a2" is not at position 1 of replica "a", but at position 2 of replica "a"`,
		"b=a2":   `the hash "a2" is not on replica "b", but at position 2 of replica "a"`,
	} {
		_, err := find(t, src, hash, "b1")
		Equal(t, hash, fmt.Sprint(err), want)
	}
}
