package sweep

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/calm"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/listing"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
)

// streamed gives a rollout's records to a watch, as blocks.
type streamed struct {
	*rollout
	reducer cardReducer
	rules   expected.Set
	room    *calm.Room
	sent    map[string]history.Pos
}

func newStreamed(r *rollout) *streamed {
	return &streamed{r, cardReducer{}, expected.Set{marksCards, {Build: "one that never ran", Path: "*", Until: marksCards.Until}}, new(calm.Room), map[string]history.Pos{}}
}

func (s *streamed) send(t *testing.T) (calm.Doubt, error) {
	arrival, logs := calm.Arrival{At: s.now}, Must(s.Head(t.Context(), "r")).Logs
	var spans []history.Span
	for _, log := range logs {
		if news := (source.Range{Replica: log.Replica, From: s.sent[log.Replica] + 1, To: log.End}); news.From <= news.To {
			for news.From <= news.To {
				span := Must(s.Span("r", news, news))
				spans, news.From = append(spans, span), span.Last()+1
			}
		}
		if s.sent[log.Replica] = log.End; !slices.ContainsFunc(s.live, func(r *cardReplica) bool { return r.name == log.Replica }) {
			arrival.Closed = append(arrival.Closed, history.Place{Replica: log.Replica, Pos: log.End})
		}
	}
	arrival.Block, arrival.Logs = Must(block.Append(nil, "r", spans)), len(logs)
	if err := s.room.Expect(s.rules, nil, s.now); err != nil {
		return "", err
	}
	var replays calm.Replays
	out, err := s.room.Take(arrival, &replays)
	if out.Differs != "" {
		err = out.Differs
	} else if err == nil {
		err = replays.Check(s.reducer, out.Owed)
	}
	return out.Doubt, err
}

// wantCalm writes and sends some blocks, of which only the first may ask for a visit.
func (s *streamed) wantCalm(t *testing.T, first calm.Doubt) {
	t.Helper()
	for _, want := range []calm.Doubt{first, "", "", ""} {
		s.write(10, nil)
		Equal(t, "the doubt", Must(s.send(t)), want)
	}
}

func TestTheStreamFollowsAnExpectedSplitAndSeesAnyOther(t *testing.T) {
	// Each acts on a room in which replicas 0 and 1 run v2, and 2 runs v1. Those two are equal.
	for name, act := range map[string]func(*streamed){
		"a fault on the new build": func(s *streamed) { s.write(1, s.live[0]) },
		"one on the old":           func(s *streamed) { s.write(1, s.live[2]) },
		"one that heals":           func(s *streamed) { s.write(1, s.live[0]); s.empty() },
		"a drift": func(s *streamed) {
			for _, key := range slices.Collect(maps.Keys(s.live[0].state)) {
				s.live[0].state[key] = changeCard(s.live[0].state[key], "c0", 1, true)
			}
			s.write(1, nil)
		},
		"one build that differs from itself at the path": func(s *streamed) {
			s.cut["p"]++
			for i, on := range s.live {
				s.record(on, map[string]any{"id": fmt.Sprint("p:", s.cut["p"]), "payload": cardEvent{"k", "c"},
					"before": map[string]any{"k": nil}, "after": map[string]any{"k": cards{"c": {"count": 1, "edited": i}}}})
			}
		},
		"a withdrawal": func(s *streamed) { s.rules = nil; s.write(1, nil) },
		"the end":      func(s *streamed) { s.rules[0].Until = s.now.Add(-time.Second); s.empty(); s.write(1, nil) },
	} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				s := newStreamed(newRollout(seed, 3, 1+int(seed%2)*5))
				s.wantCalm(t, "")
				s.reducer.build = []string{"v1", "v2", ""}[seed/2]
				s.deploy(0, false)
				s.deploy(1, false)
				Equal(t, "the doubt at a deploy", Must(s.send(t)), calm.MaskedRestore)
				s.wantCalm(t, calm.ExpectedSplit)
				s.empty()
				s.wantCalm(t, "")
				Equal(t, "what spares a visit its replays", len(s.room.Ends()), 0)
				act(s)
				if _, err := s.send(t); err == nil {
					t.Error("no alarm")
				}
			})
		}
	}
}

func TestTheStreamComparesWholeValuesOnceTheReplicasAreEqual(t *testing.T) {
	s := newStreamed(newRollout(1, 2, 2))
	s.rules[0].Path = "*"
	s.wantCalm(t, "")
	s.deploy(0, false)
	Must(s.send(t))
	s.wantCalm(t, calm.ExpectedSplit)
	s.deploy(1, false)
	Must(s.send(t))
	s.wantCalm(t, "")
	s.empty()
	Equal(t, "the doubt", Must(s.send(t)), calm.ExpectedHealed)
	s.live[0].state["cards0"], s.live[0].state["cards1"] = changeCard(nil, "c", 1, true), changeCard(nil, "c", 1, true)
	s.write(1, nil)
	if _, err := s.send(t); err == nil {
		t.Error("no alarm for a drift")
	}
}

func TestARoomWithOnlyExpectedSplitsStaysListedWithNoVisits(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		split := &report.Culprit{Kind: report.Disputed, ID: &history.ID{Origin: "o", Seq: 1}}
		w.change(rooms[0], func(r *counters) { r.found.Expected = []listing.Expected{{Split: split, Build: "v2", Path: "count"}} })
		w.streams.withheld = rooms[0] // which gets it a visit
		w.count(rooms, 3*blockEvery)
		w.streams.withheld = ""
		w.count(rooms, 3*blockEvery)
		w.wantNoVisits(rooms, reportTTL+time.Minute)
		Equal(t, "expected splits while it changes", w.survey().CountExpected(), 1)
		time.Sleep(watchIdle + reportTTL + time.Minute)
		Equal(t, "and once it is idle", w.survey().CountExpected(), 1)
	})
}
