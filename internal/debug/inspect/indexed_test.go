package inspect

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
)

// unmarked hides a source's marks.
type unmarked struct{ source.Source }

func (unmarked) Mark(context.Context, string, string, uint64) (source.Mark, error) {
	return source.Mark{}, nil
}

// metered counts the records that are read.
type metered struct {
	source.Source
	records atomic.Int64
}

func (m *metered) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	spans, err := m.Source.Read(ctx, room, ranges)
	for _, span := range spans {
		m.records.Add(int64(len(span.Records)))
	}
	return spans, err
}

// counters is a replica whose keys hold numbers.
type counters struct {
	name    string
	state   map[string]int
	cut     *history.Cut
	records []history.Record
	hashes  [][2]history.StateHash // after each record: the true one, and the running one
	saved   int
}

func (c *counters) value(key string) []byte {
	if n, held := c.state[key]; held {
		return fmt.Append(nil, n)
	}
	return nil
}

func (c *counters) hash() (sum history.StateHash) {
	for key := range c.state {
		sum = sum.Add(history.KeyHash(key, c.value(key)))
	}
	return sum
}

func (c *counters) log(r history.Record) {
	var running history.StateHash
	if n := len(c.hashes); n > 0 {
		running = c.hashes[n-1][1]
	}
	r.Pos, r.Time = history.Pos(len(c.records)+1), int64(1e9+c.cut.Size()/3)*int64(time.Second) // so that some times are equal
	c.records, c.hashes = append(c.records, r), append(c.hashes, [2]history.StateHash{c.hash(), running.After(&r)})
}

// set logs the room's next event, which sets a key to one number. The replica sets it to another.
func (c *counters) set(key string, asked, done int) {
	r := history.Record{ID: history.ID{Origin: "p", Seq: c.cut.Size() + 1}, Payload: fmt.Appendf(nil, `"%s=%d"`, key, asked)}
	before := c.value(key)
	c.state[key] = done
	r.Changes = []history.Change{{Key: key, Before: before, After: c.value(key)}}
	c.cut.AddEvent(&r)
	c.log(r)
}

func (c *counters) report(kind history.Kind, listed bool) {
	r := history.Record{Kind: kind, Extra: &history.Extra{Cut: c.cut.Bytes(), State: c.hash(), Listed: listed}}
	for _, key := range slices.Sorted(maps.Keys(c.state)) {
		if listed {
			r.Changes = append(r.Changes, history.Change{Key: key, After: c.value(key)})
		}
	}
	c.log(r)
}

// indexedRoom has two replicas, and a sweeper whose segments are short.
type indexedRoom struct {
	t       *testing.T
	src     *memory.Source
	both    [2]*counters
	sweeper *visit.Sweeper
}

func newIndexedRoom(t *testing.T, pace uint64) *indexedRoom {
	r := &indexedRoom{t: t, src: &memory.Source{Interval: 16, SpanSize: 16}}
	for i, name := range []string{"a", "b"} {
		r.both[i] = &counters{name: name, state: map[string]int{}, cut: history.NewCut(new(history.Origins))}
	}
	r.sweeper = visit.NewSweeper(r.src, r.src, script.Calculator)
	r.sweeper.Pace = pace
	return r
}

func (r *indexedRoom) set(key string, n int) {
	for _, c := range r.both {
		c.set(key, n, n)
	}
}

// fill adds events that give no state twice.
func (r *indexedRoom) fill(events int) {
	for range events {
		r.set("n", int(r.both[0].cut.Size()))
	}
}

func (r *indexedRoom) save() {
	for _, c := range r.both {
		Check(r.src.Append("room", c.name, c.records[c.saved:]...))
		c.saved = len(c.records)
	}
}

func (r *indexedRoom) sweep() {
	r.save()
	for more := true; more; {
		swept := Must(r.sweeper.Sweep(r.t.Context(), "room"))
		more = swept.Behind || swept.Again
	}
}

func (r *indexedRoom) seek(src source.Source, q AlertQuery) string {
	q.Room = "room"
	alert, err := FindHashes(r.t.Context(), src, q)
	if alert == nil {
		return fmt.Sprint(err)
	}
	return fmt.Sprint(string(Must(json.Marshal(alert))), alert.unshown, len(alert.choices), err)
}

// compare returns the differences, and b's state too if only some keys are asked for.
func (r *indexedRoom) compare(src source.Source, q StateQuery, at ...source.Bound) string {
	logs := Must(timeline.Open(r.t.Context(), src, "room")).Logs
	points, err := Match(logs, replay.New(script.Calculator), at...)
	if err != nil {
		return err.Error()
	}
	found, err := Diff(points[0], points[1], q)
	answer := fmt.Sprintf("%s %v", found, err)
	if len(q.Keys) > 0 {
		values, err := State(points[1], q)
		answer += fmt.Sprintf("; %s %v", values, err)
	}
	return answer
}

var someKeys = []string{"u", "v", "w", "x", "y", "z", "none"}

// playAtRandom takes few values, so that hashes recur and drifts undo events.
func (r *indexedRoom) playAtRandom(dice *rand.Rand) {
	key := func() string { return someKeys[dice.IntN(1+dice.IntN(6))] }
	checks, restores, lists := dice.IntN(2) == 0, dice.IntN(3) == 0, dice.IntN(3) == 0
	if dice.IntN(4) == 0 {
		for _, c := range r.both {
			c.state["x"], c.state["y"] = 1, 2
			c.report(history.Restore, lists && dice.IntN(2) == 0)
		}
	}
	for step := range 200 {
		one := r.both[dice.IntN(2)]
		switch k, n, roll := key(), dice.IntN(3), dice.IntN(200); {
		case roll < 1:
			one.state[k] = n
		case roll < 2:
			r.both[0].state[k], r.both[1].state[k] = n, n
		case roll < 4:
			r.both[0].set(k, n, n)
			r.both[1].set(k, n, n+1)
		case roll < 14 && checks:
			one.report(history.Check, lists && dice.IntN(2) == 0)
		case roll == 14 && restores:
			one.report(history.Restore, lists)
		case roll == 15 && restores:
			r.both[1].state = maps.Clone(r.both[0].state)
			r.both[1].report(history.Restore, lists)
		default:
			r.set(k, n)
		}
		if step%60 == 59 {
			r.sweep()
		}
	}
	if dice.IntN(2) == 0 { // then every key is cold
		r.fill(1400)
		r.sweep()
		r.both[0].state["z"], r.both[1].state["z"] = 1, dice.IntN(2)
		r.set("z", 2)
	}
	r.save()
}

func TestTheIndexChangesNoAnswer(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice, r := rand.New(rand.NewPCG(seed, 1)), newIndexedRoom(t, 1)
			r.playAtRandom(dice)
			switch dice.IntN(8) {
			case 0:
				r.src.DropMarks("room", func(m source.Mark) bool { return strings.HasPrefix(m.Key, "x/") && dice.IntN(4) == 0 })
			case 1, 2:
				r.src.Expire("room", "a", 40)
				r.src.Expire("room", "b", history.Pos(40+dice.IntN(20)))
			}
			if dice.IntN(3) == 0 {
				r.sweep()
			}
			for range 20 {
				r.askBothWays(dice)
			}
		})
	}
}

func (r *indexedRoom) askBothWays(dice *rand.Rand) {
	page := AlertQuery{Thorough: dice.IntN(3) > 0}
	for i, c := range r.both {
		at := dice.IntN(min(len(c.records), 220))
		page.Hashes[i] = []string{"", c.name + "="}[dice.IntN(2)] + c.hashes[at][dice.IntN(2)].String()
		if dice.IntN(3) == 0 {
			page.Around = time.Unix(0, c.records[at].Time).Add(time.Duration(dice.IntN(20)) * time.Second)
		}
	}
	if dice.IntN(8) == 0 {
		page.Hashes[1] = history.StateHash{Lo: dice.Uint64()}.String()
	}
	Equal(r.t, fmt.Sprintf("%+v", page), r.seek(r.src, page), r.seek(unmarked{r.src}, page))

	var q StateQuery
	if dice.IntN(2) == 0 {
		q.Keys = []string{someKeys[dice.IntN(7)]}
	}
	at := source.Bound{Replica: "a", Pos: history.Pos(len(r.both[0].records) - dice.IntN(2)*dice.IntN(100))}
	Equal(r.t, fmt.Sprint(q.Keys, " at ", at), r.compare(r.src, q, at), r.compare(unmarked{r.src}, q, at))
}

// Both replicas set x back without an event. So the pass sees no split, and each has its old hash again.
func TestAHashComesBackByADriftThatEveryReplicaHad(t *testing.T) {
	for _, driftIsSwept := range []bool{true, false} {
		r := newIndexedRoom(t, 1)
		r.fill(100)
		r.set("x", 1)
		r.set("x", 2)
		r.fill(100)
		r.sweep()
		r.both[0].state["x"], r.both[1].state["x"] = 1, 1
		r.set("x", 3)
		r.fill(20)
		if r.save(); driftIsSwept {
			r.sweep()
		}
		hashes := [2]string{"a=" + r.both[0].hashes[100][0].String(), "b=" + r.both[1].hashes[150][0].String()}
		alert := Must(FindHashes(t.Context(), r.src, AlertQuery{Room: "room", Hashes: hashes, Thorough: true}))
		Equal(t, "the place of a's hash", alert.Hashes[0].Pos, history.Pos(102))
	}
}

func TestAnIndexedRoomIsNotReadWhole(t *testing.T) {
	costs := func(events int) map[string]int64 {
		r := newIndexedRoom(t, 16)
		r.fill(100)
		r.both[0].set("cold", 1, 1)
		r.both[1].set("cold", 1, 2)
		r.both[1].state["drifted"] = 1
		r.set("drifted", 2)
		r.fill(events)
		r.sweep()
		old := [2]string{"a=" + r.both[0].hashes[50][0].String(), "b=" + r.both[1].hashes[51][0].String()}
		nowhere := [2]string{old[0], strings.Repeat("1", 32)}
		read := map[string]int64{}
		for name, ask := range map[string]func(source.Source) string{
			"old hashes":        func(src source.Source) string { return r.seek(src, AlertQuery{Hashes: old}) },
			"a thorough search": func(src source.Source) string { return r.seek(src, AlertQuery{Hashes: old, Thorough: true}) },
			"a hash nowhere":    func(src source.Source) string { return r.seek(src, AlertQuery{Hashes: nowhere}) },
			"a cold key":        func(src source.Source) string { return r.compare(src, StateQuery{Keys: []string{"cold"}}) },
			"an absent key":     func(src source.Source) string { return r.compare(src, StateQuery{Keys: []string{"none"}}) },
			"a diff":            func(src source.Source) string { return r.compare(src, StateQuery{}) },
			"a quick diff":      func(src source.Source) string { return r.compare(src, StateQuery{Quick: true}) },
		} {
			counted := &metered{Source: r.src}
			Equal(t, name, ask(counted), ask(unmarked{r.src}))
			read[name] = counted.records.Load()
		}
		return read
	}
	short, long := costs(8_000), costs(40_000)
	for name := range short {
		if long[name] > 2*short[name] {
			t.Errorf("%s reads %d records, and %d in a room five times as long", name, short[name], long[name])
		}
	}
}
