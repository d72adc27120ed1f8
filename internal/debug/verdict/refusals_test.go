package verdict_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// stage is a quiet room of 200 events on a, b and c, in which all three apply
// event n at position n, and b goes wrong for good at event 100.
type stage struct {
	logs  [][]history.Record
	query verdict.Query
	after func(*memory.Source) // once the logs are in
}

func at(replica string, pos history.Pos) verdict.Bound {
	return verdict.Bound{Replica: replica, Pos: pos}
}

func (s *stage) drop(replica int, from, to history.Pos) {
	s.logs[replica] = slices.DeleteFunc(s.logs[replica], func(r history.Record) bool { return from <= r.Pos && r.Pos <= to })
}

func (s *stage) lose(replica string, from, to history.Pos, reason source.Reason) {
	s.after = func(m *memory.Source) { m.Lose(room, source.Range{Replica: replica, From: from, To: to}, reason) }
}

func (s *stage) tail(replica string, tail source.Tail) {
	s.after = func(m *memory.Source) { m.SetTail(room, replica, tail) }
}

func (s *stage) expire(ends ...history.Pos) {
	s.after = func(m *memory.Source) {
		for i, end := range ends {
			m.Expire(room, string(rune('a'+i)), end)
		}
	}
}

func (s *stage) timeOf(pos int, shift time.Duration) verdict.Bound {
	return verdict.Bound{Time: time.Unix(0, s.logs[0][pos-1].Time).Add(shift)}
}

// stranger is a reducer that the replicas never ran.
type stranger struct{}

func (stranger) Name() string { return "stranger" }

func (stranger) Apply(_ reducer.Event, keys []history.Change) error {
	keys[0].After = []byte(`{"count":-1}`)
	return nil
}

func TestRangesAndRefusals(t *testing.T) {
	const split = "split at 100"
	for _, c := range []struct {
		name, want string
		arrange    func(s *stage)
	}{
		{"whole", split, func(*stage) {}},
		{"until the culprit", split, func(s *stage) { s.query.Until = at("a", 100) }},
		{"until just before", "agree", func(s *stage) { s.query.Until = at("b", 99) }},
		{"since the culprit", split, func(s *stage) { s.query.Since = at("c", 100) }},
		{"since just after", "earlier", func(s *stage) { s.query.Since = at("b", 101) }},
		{"until a time after", split, func(s *stage) { s.query.Until = s.timeOf(100, time.Millisecond) }},
		{"until a time before", "agree", func(s *stage) { s.query.Until = s.timeOf(100, -time.Millisecond) }},
		{"since a time before", split, func(s *stage) { s.query.Since = s.timeOf(100, -time.Millisecond) }},
		{"since a time after", "earlier", func(s *stage) { s.query.Since = s.timeOf(100, time.Millisecond) }},
		{"without the faulty replica", "agree", func(s *stage) { s.query.Replicas = []string{"c", "a"} }},

		{"gap at the start", "gap a:1-3", func(s *stage) { s.drop(0, 1, 3) }},
		{"gap after the culprit", "gap c:150-150", func(s *stage) { s.drop(2, 150, 150) }},
		{"gaps on two replicas", "gap a:10-19 a:30-39 b:5-5", func(s *stage) { s.drop(0, 10, 19); s.drop(0, 30, 39); s.drop(1, 5, 5) }},
		{"gap on a replica that isn't compared", split, func(s *stage) { s.drop(2, 50, 60); s.query.Replicas = []string{"a", "b"} }},
		{"gap after until", split, func(s *stage) { s.drop(1, 150, 160); s.query.Until = at("b", 149) }},
		{"gap after another's until", split, func(s *stage) { s.drop(1, 150, 160); s.query.Until = at("a", 149) }},
		{"gap at until", "gap b:150-150", func(s *stage) { s.drop(1, 150, 150); s.query.Until = at("a", 150) }},
		{"gap before since", split, func(s *stage) { s.drop(1, 20, 30); s.query.Since = at("b", 31) }},
		{"gap before since, healthy", "agree", func(s *stage) { s.drop(1, 20, 30); s.query.Since, s.query.Until = at("b", 31), at("b", 99) }},
		{"gap before another's since", split, func(s *stage) { s.drop(1, 20, 30); s.query.Since = at("a", 31) }},
		{"lost records", "gap a:120-130", func(s *stage) { s.lose("a", 120, 130, source.Gap) }},
		{"damaged records", "chain c:1-16", func(s *stage) { s.lose("c", 1, 16, source.Chain) }},
		{"unreachable records", "unavailable b:199-200", func(s *stage) { s.lose("b", 199, 200, source.Unavailable) }},
		{"a replica never captured", "gap d:1-", func(s *stage) { s.after = func(m *memory.Source) { m.SetMembers(room, "a", "b", "c", "d") } }},

		{"silent recorder", "unflushed c:201-", func(s *stage) { s.tail("c", source.Silent) }},
		{"silent after until", split, func(s *stage) { s.tail("c", source.Silent); s.query.Until = at("a", 200) }},
		{"unreachable tail", "unavailable a:201-", func(s *stage) { s.tail("a", source.Unreachable) }},
		{"live recorder", split, func(s *stage) { s.tail("c", source.Live) }},
		{"until past the flush", "unflushed a:201-210", func(s *stage) { s.tail("a", source.Live); s.query.Until = at("a", 210) }},
		{"a replica closed early", split, func(s *stage) { s.drop(2, 50, 200) }},
		{"the faulty replica closed early", "agree", func(s *stage) { s.drop(1, 100, 200) }},

		{"retention before the split", split, func(s *stage) { s.expire(32, 64, 48) }},
		{"retention after the split", "expired", func(s *stage) { s.expire(128, 112, 128) }},
		{"another reducer", "reducer", func(s *stage) { s.query.Reducer = stranger{} }},
	} {
		for _, how := range []sweeping{unswept, swept} {
			t.Run(fmt.Sprint(c.name, ", ", how), func(t *testing.T) {
				logs, truth, err := sim.Generate(sim.Config{
					Events: 200, Rate: 0.001, Delay: time.Microsecond, Keys: 20,
					Faults: []sim.Fault{{Kind: sim.Misapplied, Event: 100, Replicas: []int{1}, Key: "own"}},
				})
				if err != nil {
					t.Fatal(err)
				}
				s := &stage{logs: logs, query: verdict.Query{Room: room, Reducer: kv.Reducer{}, Window: 32}, after: func(*memory.Source) {}}
				c.arrange(s)
				captured, src := &trial{logs: map[string][]history.Record{}}, &memory.Source{Interval: 16, SpanSize: 8}
				for i, replica := range truth.Replicas {
					captured.logs[replica] = s.logs[i]
				}
				if err := captured.capture(t.Context(), src, how, s.query.Window); err != nil {
					t.Fatal(err)
				}
				s.after(src)
				report, err := verdict.Bisect(t.Context(), src, s.query)
				if err != nil {
					t.Fatal(err)
				}
				if got := outline(report); got != c.want {
					t.Errorf("got %q, want %q: %s", got, c.want, report.Detail)
				}
			})
		}
	}
}

func outline(r *verdict.Report) string {
	switch {
	case r.Outcome == verdict.Split:
		return fmt.Sprint("split at ", r.Culprit.Positions["b"])
	case r.Outcome == verdict.Agree:
		return string(r.Outcome)
	case r.Reason == source.Expired || r.Reason == source.Earlier:
		return string(r.Reason)
	}
	words := []string{string(r.Reason)}
	for _, m := range r.Missing {
		if words = append(words, fmt.Sprintf("%s:%d-", m.Replica, m.From)); m.To != nil {
			words[len(words)-1] += fmt.Sprint(*m.To)
		}
	}
	return strings.Join(words, " ")
}
