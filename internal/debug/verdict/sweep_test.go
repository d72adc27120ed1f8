package verdict_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/format/squeeze"
	"example.com/splitpoint/reducer"
)

// troubled is a swept room with marks of every sort: 300 incidents that heal at once, and at 900 one that lasts.
func troubled(t *testing.T) *world {
	w := newWorld("")
	for n := 1; n < 600; n += 2 {
		w.count(n, n, only(n))
		for _, replica := range []string{"a", "b"} {
			w.play(replica, fmt.Sprintf("p:%d %c=0", n+1, 'k'+n%5))
		}
	}
	sweep(t, w.count(601, 1000, only(900)).sweeper(w))
	return w
}

// meddled is a source whose marks pass through a function if their keys have a prefix.
type meddled struct {
	source.Source
	prefix string
	meddle func([]byte) ([]byte, error)
}

func (m meddled) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	mark, err := m.Source.Mark(ctx, room, key, atLeast)
	if strings.HasPrefix(key, m.prefix) && len(mark.Value) > 0 {
		mark.Value, err = m.meddle(slices.Clone(mark.Value))
	}
	return mark, err
}

func unreachable([]byte) ([]byte, error) { return nil, source.ErrUnavailable }

func TestBadMarksCostOnlyTime(t *testing.T) {
	w, q := troubled(t), verdict.Query{Until: at("a:950")}
	want := ask(t, w, q)
	for name, meddle := range map[string]func([]byte) ([]byte, error){
		"lost":         func([]byte) ([]byte, error) { return nil, nil },
		"of version 1": func(b []byte) ([]byte, error) { b[0] = 1; return b, nil },
		"flipped":      func(b []byte) ([]byte, error) { b[len(b)/2] ^= 4; return b, nil },
		"cut short":    func(b []byte) ([]byte, error) { return b[:len(b)-1], nil },
		"out of reach": unreachable,
	} {
		for _, prefix := range []string{"head", "s/", "p/"} {
			if got := ask(t, meddled{w, prefix, meddle}, q); answer(got) != answer(want) || got.Examined <= want.Examined {
				t.Errorf("with %q %s: %s after %d events, want %s after more than %d", prefix, name, answer(got), got.Examined, answer(want), want.Examined)
			}
		}
	}
}

func TestASweeperWaitsForMarksThatAreOutOfReach(t *testing.T) {
	w := troubled(t).count(1001, 1010, only(0))
	src := &meddled{w, "", unreachable}
	s := w.sweeper(src)
	if swept, err := s.Sweep(t.Context(), room); err == nil {
		t.Fatalf("it went on, and examined %d events", swept.Examined)
	}
	src.prefix = "none"
	Equal(t, "events examined once they were back", sweep(t, s).Examined, int64(10))
}

func TestMarksServeAnyReducerThatGivesTheDecisiveReplays(t *testing.T) {
	w := newWorld("").count(1, 1000, only(900))
	sweep(t, w.sweeper(w))
	for _, c := range []struct {
		reducer     reducer.Reducer
		least, most int64 // events examined again
	}{
		{reducer.Func("another build", calculate), 0, 0},
		{mistaking("l+1", "l+2"), 0, 0}, // only where the replicas ended equal
		{mistaking("k+1", "k+2"), 100, 200},
	} {
		got := ask(t, w, verdict.Query{Reducer: c.reducer})
		Equal(t, "the answer", answer(got), answer(ask(t, w, verdict.Query{Reducer: c.reducer, Exhaustive: true})))
		if got.Examined < c.least || got.Examined > c.most {
			t.Errorf("it examined %d events, want %d to %d", got.Examined, c.least, c.most)
		}
	}
	heir := visit.NewSweeper(w, w, reducer.Func("another build", calculate))
	Equal(t, "events that a new build sweeps again", sweep(t, heir).Examined, int64(0))
}

func TestMarksExpireWithTheirRecords(t *testing.T) {
	w := troubled(t)
	count := func() (n int) {
		w.DropMarks(room, func(m source.Mark) bool {
			n += min(len(m.Value), 1)
			return false
		})
		return n
	}
	before := count()
	w.Expire(room, "a", 800)
	w.Expire(room, "b", 800)
	splits := sweep(t, w.count(1001, 1010, only(0)).sweeper(w)).Splits
	if after := count(); after > before/3 {
		t.Errorf("%d of %d marks are left", after, before)
	}
	report := ask(t, w, verdict.Query{})
	Equal(t, "the culprit", report.Culprit.ID.String(), "p:900")
	Equal(t, "events examined", report.Examined, int64(0))
	Equal(t, "the last that is listed", splits[len(splits)-1].ID, report.Culprit.ID)
}

func TestARoomCannotFillTheSweepersMemory(t *testing.T) {
	apart := newWorld("")
	for n := 1; n <= 2000; n++ {
		apart.play("a", fmt.Sprintf("p:%d x+1", n))
		apart.play("b", fmt.Sprintf("q:%d x+1", n))
	}
	for w, want := range map[*world]error{apart: visit.ErrTooLarge, newWorld("").count(1, 2000, only(9)): nil} {
		s := w.sweeper(w)
		s.MemoryBytes = 1 << 20
		if _, err := s.Sweep(t.Context(), room); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// FuzzBook puts its input inside a mark's checksum, where damage doesn't reach.
func FuzzBook(f *testing.F) {
	var version []byte
	for _, c := range kinds {
		w := newWorld(c.script)
		Must(w.sweeper(w).Sweep(f.Context(), room))
		stored := Must(w.Mark(f.Context(), room, "head", 0)).Value
		version = stored[:1:1]
		f.Add(Must(squeeze.Expand(nil, stored[1:], 1<<20)))
	}
	f.Fuzz(func(t *testing.T, plain []byte) {
		w := newWorld("a: p:1 x+1")
		Check(w.PutMarks(t.Context(), room, []source.Mark{{Key: "head", Version: 1, Value: squeeze.Append(version, plain)}}))
		book := Must(marks.Load(t.Context(), w, room, nil))
		Equal(t, "the version to write past", book.Version, uint64(1))
		if book.Exam.Sit(calculator); book.Head != nil {
			_, _ = book.Head.State.Load(new(history.Origins))
		}
	})
}

func TestAReplicaThatHasLeftIsNotListedAsLagging(t *testing.T) {
	w := newWorld(`
		a: p:1 x+1, p:2 x+1
		left: p:1 x+1, check
		stuck: p:1 x+1, check
		unchecked: p:1 x+1`)
	w.SetTail(room, "stuck", source.Live)
	var lagging []string
	for _, b := range sweep(t, w.sweeper(w)).Lagging {
		lagging = append(lagging, b.Replica)
	}
	Equal(t, "the replicas listed", strings.Join(lagging, " "), "stuck unchecked")
}

// walled is a source that fails if it is asked for a checkpoint before some position.
type walled struct {
	source.Source
	from history.Pos
}

func (w walled) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	if pos < w.from {
		return history.Checkpoint{}, fmt.Errorf("it went back to %s:%d", replica, pos)
	}
	return w.Source.Checkpoint(ctx, room, replica, pos)
}

func TestRankingDoesNotSearchForAnEventThatWasSkippedLongAgo(t *testing.T) {
	never := only(0)
	w := newWorld("a: p:1 z+1").count(2, 5000, never)
	w.play("b", "secretly l=0")
	w.count(5001, 5100, never).play("b", "secretly m=0")
	sweep(t, w.count(5101, 5200, never).sweeper(w))
	Equal(t, "answer", answer(ask(t, walled{w, 1024}, verdict.Query{Since: at("a:4900")})), "drift on b [l] between [4995 5000]")
}

func TestReplicasThatGoOnMatchWithoutALogThatStaysClosed(t *testing.T) {
	w := newWorld("c: p:1 l+1").count(1, 2, only(0))
	s := visit.NewSweeper(w, w, calculator)
	s.MemoryBytes = 4 << 20 // which fails a room once 4,096 of its records wait
	for n := 3; n <= 6000; n++ {
		for _, replica := range []string{"a", "b"} {
			w.play(replica, fmt.Sprintf("p:%d k+1", n))
			w.SetTail(room, replica, source.Live)
		}
		if n%50 != 0 {
			continue
		} else if _, err := s.Sweep(t.Context(), room); err != nil {
			t.Fatalf("after %d events: %v", n, err)
		}
	}
}
