package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// answerPage asks about a's and b's hashes, each given as its count of x. Both have y1.
func answerPage(t *testing.T, src source.Source, ax, bx int) inspect.Answer {
	hash := func(x int) string { return hashOfCounts(map[string]int{"x": x, "y": 1}).String() }
	search := inspect.AlertQuery{Room: "r", Hashes: [2]string{"a=" + hash(ax), "b=" + hash(bx)}}
	answer, err := inspect.AnswerPage(t.Context(), src, search, verdict.Query{Reducer: kv.Reducer{}})
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

// justKilled is a room in which b's recorder has died since its last vouch, which only a fresh head shows.
type justKilled struct{ *counters }

func (s justKilled) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	head, err := s.Head(ctx, room)
	if len(replicas) == 0 || slices.Contains(replicas, "b") {
		head.Logs[1].Tail = source.Silent
	}
	return head, err
}

func TestAPageOverAYoungHoleIsRefusedRightAfterItsServerDies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = "a: y1 x1-5 \n b: y1 x1 x3 x4 "
		later := answerPage(t, newCounters(room+"silent"), 3, 2).Report
		atOnce := answerPage(t, justKilled{newCounters(room + "live")}, 3, 2).Report
		Equal(t, "the later outcome", later.Reason, source.Unflushed)
		Equal(t, "the answer at once", reportGist(atOnce), reportGist(later))
	})
}

func TestAReaderThatExpiryOvertakesAnswersAsIfAskedAfterIt(t *testing.T) {
	const room = "a: x1-20 \n b: x1-16 x17! x18-20"
	states := func(app *App) *stateFlags {
		return &stateFlags{app: app, reducers: &reducerFlags{app: app}}
	}
	for name, read := range map[string]func(*App, source.Source) error{
		"cat": func(app *App, src source.Source) error { return (&listing{app: app}).cat(t.Context(), src, "r", "b") },
		"state": func(app *App, src source.Source) error {
			return states(app).state(t.Context(), src, []string{"r", "b"})
		},
		"diff": func(app *App, src source.Source) error {
			return states(app).diff(t.Context(), src, []string{"r", "a", "b"}, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			src := &expiring{counters: newCounters(room), through: 10}
			ask := func() string {
				var out bytes.Buffer
				err := read(&App{Stdout: &out, Stderr: &out, Reducer: kv.Reducer{}}, src)
				Equal(t, fmt.Sprint(name, " is refused: ", err), isRefusal(err), false)
				return fmt.Sprint(&out, err)
			}
			overtaken := ask()
			Equal(t, "what has expired", Must(src.Head(t.Context(), "r")).Logs[1].Expired, history.Pos(10))
			Equal(t, "the output", overtaken, ask())
		})
	}
}

func TestAPageThatExpiryOvertakesIsSoughtAgain(t *testing.T) {
	answer := answerPage(t, &expiring{counters: newCounters("a: y1 x1-20 \n b: y1 x1-19"), through: 10}, 20, 19)
	Equal(t, "the meaning", answer.Alert != nil && answer.Alert.Meaning == inspect.Behind, true)
}
