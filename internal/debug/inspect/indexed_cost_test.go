package inspect

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/script"
)

// markMeter counts the bytes of the marks that are read.
type markMeter struct {
	source.Source
	bytes atomic.Int64
}

func (m *markMeter) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	mark, err := m.Source.Mark(ctx, room, key, atLeast)
	m.bytes.Add(int64(len(mark.Value)))
	return mark, err
}

// readsLittle fails unless a question gets the same answer as with no marks, from under half as many records.
func (r *indexedRoom) readsLittle(name string, ask func(source.Source) string) string {
	with, without := &metered{Source: r.src}, &metered{Source: unmarked{r.src}}
	answer := ask(with)
	Equal(r.t, name, answer, ask(without))
	if 2*with.records.Load() > without.records.Load() {
		r.t.Errorf("%s reads %d records, and %d with no marks", name, with.records.Load(), without.records.Load())
	}
	return answer
}

func TestOwnHashesAreFoundThroughTheIndex(t *testing.T) {
	r := newIndexedRoom(t, 16)
	r.fill(100_000)
	for _, c := range r.both {
		for i := range c.records[:10_000] { // so that some runs have none
			c.records[i].Extra = &history.Extra{OwnHash: fmt.Sprint("own-", i+1)}
		}
	}
	r.sweep()
	answer := r.readsLittle("own hashes", func(src source.Source) string {
		return r.seek(src, AlertQuery{Hashes: [2]string{"a=own-700", "own-9999"}})
	})
	if !strings.Contains(answer, `"pos":700,`) || !strings.Contains(answer, `"pos":9999,`) {
		t.Errorf("they are found as %s", answer)
	}
}

func TestADriftedHashIsFoundThroughTheIndex(t *testing.T) {
	r := newIndexedRoom(t, 16)
	r.set("x", 1)
	r.fill(1000)
	r.both[1].state["x"] = 2
	r.fill(1000)
	r.set("x", 3)
	r.fill(20_000)
	r.sweep()
	for _, at := range []int{1500, 2500} { // before and after a record shows the drift
		hashes := [2]string{"a=" + r.both[0].hashes[at][0].String(), "b=" + r.both[1].hashes[at][0].String()}
		answer := r.readsLittle(fmt.Sprint("the hash at ", at), func(src source.Source) string { return r.seek(src, AlertQuery{Hashes: hashes}) })
		Equal(t, "its places in "+answer, strings.Count(answer, fmt.Sprintf(`"pos":%d,`, at+1)), 2)
	}
}

func TestRecordsPastTheIndexDontCostEveryKey(t *testing.T) {
	const keys = 60_000
	r := newIndexedRoom(t, 256)
	for i := range keys {
		for _, c := range r.both {
			c.set(strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(i)), 1, 1)
			clear(c.state) // which keeps this test's own hashing quick
		}
	}
	r.sweep()
	r.both[0].set("x", 1, 1)
	r.both[1].set("x", 1, 2)
	r.fill(1000)
	r.save()
	behind := AlertQuery{Thorough: true, Hashes: [2]string{"a=" + r.both[0].hashes[keys-3000][1].String(), "b=" + r.both[1].hashes[keys-3010][1].String()}}
	for name, ask := range map[string]func(source.Source) string{
		"behind": func(src source.Source) string { return r.seek(src, behind) },
		"a diff": func(src source.Source) string { return r.compare(src, StateQuery{}) },
	} {
		counted := &markMeter{Source: r.src}
		Equal(t, name, ask(counted), ask(unmarked{r.src}))
		if read := counted.bytes.Load(); read > 8*keys {
			t.Errorf("%s reads %d bytes of marks", name, read)
		}
	}
}

// Here most keys are used once or twice, so that they are witnesses, and drifts undo the events after a hash's place.
func TestWitnessesChangeNoAnswer(t *testing.T) {
	for seed := range uint64(30) {
		dice, r := rand.New(rand.NewPCG(seed, 2)), newIndexedRoom(t, 16)
		r.fill(300 + dice.IntN(2)*2500)
		place := len(r.both[0].records) - 1
		undone := someKeys[:1+dice.IntN(3)]
		for _, key := range undone {
			r.set(key, 1)
		}
		for _, key := range undone[dice.IntN(2):] {
			for _, c := range r.both[:1+dice.IntN(2)] {
				delete(c.state, key)
			}
		}
		r.fill(dice.IntN(2) * 2500)
		r.sweep()
		for _, key := range undone {
			r.set(key, 2+dice.IntN(2))
		}
		r.fill(dice.IntN(2000))
		r.save()
		if dice.IntN(3) == 0 {
			r.sweep()
		}
		for back := range 3 {
			page := AlertQuery{Thorough: true, Hashes: [2]string{"a=" + r.both[0].hashes[place+1-back][0].String(), "b=" + r.both[1].hashes[place-9][0].String()}}
			if dice.IntN(2) == 0 {
				page.Around = time.Unix(0, r.both[0].records[dice.IntN(len(r.both[0].records))].Time)
			}
			Equal(t, fmt.Sprint("the page of seed ", seed), r.seek(r.src, page), r.seek(unmarked{r.src}, page))
		}
		Equal(t, fmt.Sprint("the diff of seed ", seed), r.compare(r.src, StateQuery{}), r.compare(unmarked{r.src}, StateQuery{}))
	}
}

func (r *indexedRoom) bisect(src source.Source, q verdict.Query) string {
	q.Room, q.Reducer, q.Pace = "room", script.Calculator, r.sweeper.Pace
	got := Must(verdict.Bisect(r.t.Context(), src, q))
	answer := fmt.Sprint(got.Outcome, " ", got.Reason)
	for _, c := range []*report.Culprit{got.Culprit, got.Lasting} {
		if c != nil {
			answer += fmt.Sprintf(" %v", c.ID)
		}
	}
	return answer
}

func (r *indexedRoom) misapply(key string) {
	r.both[0].set(key, 1, 1)
	r.both[1].set(key, 1, 2)
}

func TestSplitsLongAfterOneThatLastsAreNotRead(t *testing.T) {
	cost := func(later int) int64 {
		r := newIndexedRoom(t, 16)
		r.misapply("x")
		r.set("x", 0)
		r.misapply("lasting")
		for i := range 100 {
			r.fill(200)
			if i < later {
				r.misapply("x")
			} else {
				r.set("x", 1)
			}
			r.set("x", 0)
		}
		r.sweep()
		counted := &callMeter{Source: r.src}
		Equal(t, "the verdict", r.bisect(counted, verdict.Query{}), "split  p:1 p:3")
		return counted.reads.Load()
	}
	if few, many := cost(3), cost(100); many > few+30 {
		t.Errorf("3 later splits take %d reads, and 100 take %d", few, many)
	}
}

// callMeter counts the reads of records.
type callMeter struct {
	source.Source
	reads atomic.Int64
}

func (m *callMeter) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	m.reads.Add(1)
	return m.Source.Read(ctx, room, ranges)
}

func TestASinceDoesntReadOnToAnOlderSplitsHealing(t *testing.T) {
	r := newIndexedRoom(t, 16)
	r.misapply("x")
	r.fill(60_000)
	r.set("x", 0)
	r.fill(100)
	r.sweep()
	answer := r.readsLittle("the verdict", func(src source.Source) string {
		return r.bisect(src, verdict.Query{Since: source.Bound{Replica: "b", Pos: 100}})
	})
	Equal(t, "the verdict", answer, "refused earlier")
}

func TestTheRecordsOfDistantEventsAreFoundByCheckpoints(t *testing.T) {
	const events = 200_000
	r := newIndexedRoom(t, 16)
	r.fill(events)
	r.save()
	counted := &metered{Source: r.src}
	room := Must(timeline.Open(t.Context(), counted, "room"))
	wanted, sought := []history.Pos{5, 6, events / 2, events}, history.NewCut(room.Origins)
	for _, pos := range wanted {
		sought.Add(room.Origins.Dot(history.ID{Origin: "p", Seq: uint64(pos)}))
	}
	var found []history.Pos
	for e, err := range Must(lineage.Trace(room)).Lives[0].RecordsOf(sought) {
		found = append(found, Must(e, err).Pos)
	}
	Equal(t, "their positions", found, wanted)
	if read := counted.records.Load(); read > events/2 {
		t.Errorf("that reads %d records", read)
	}
}
