package cli

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

func TestSilenceRefusesAPageOfTwoLastStatesAsItDoesTheirRoom(t *testing.T) {
	const unloaded, refused = "a: y1 x1-3 check \n b: y1 x1-2 check", "refused unflushed"
	for name, c := range map[string]struct {
		room   string
		silent error
		want   string
	}{
		"unloaded, with all heard":    {unloaded, nil, "agree "},
		"unloaded, with one silent":   {unloaded, source.ErrUnheard, refused},
		"closed with no check":        {"a: y1 x1-3 check \n b: y1 x1-2", source.ErrUnheard, refused},
		"closed long before its peer": {"a: y1 x1-2 x3@600 check \n b: y1 x1-2 check", source.ErrUnheard, refused},
		"closed while its peer runs":  {"a: y1 x1-3 check live \n b: y1 x1-2 check", source.ErrUnheard, refused},
	} {
		t.Run(name, func(t *testing.T) {
			gist := func(r *report.Report) string {
				text := fmt.Sprint(r.Outcome, " ", r.Reason)
				for _, m := range r.Unheard {
					if m.Replica == "b" {
						text += fmt.Sprint(", b unheard from ", m.From)
					}
				}
				return text
			}
			src := unheardOf{newCounters(c.room), c.silent}
			Equal(t, "the room", gist(Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))), c.want)
			Equal(t, "the page", gist(answerPage(t, src, 3, 2).Report), c.want)
		})
	}
}

func TestAPageThatIsRefusedForWhatFollowsAStateSaysHowToAskUpToIt(t *testing.T) {
	s := newShell(t, newCounters("a: y1 x1-3 \n b: y1 x1-2 silent"))
	code, output := s.run(pageOf(3, 1, 2, 1))
	Equal(t, "the exit code", code, int(exitRefused))
	step := regexp.MustCompile(` --hash \S+ --hash \S+`).FindString(output)
	s.expect("bisect r" + step + " => 0 b lacks event x:3")
}

// headless is a room whose head can't be had.
type headless struct {
	*counters
	err error
}

func (s headless) Head(context.Context, string) (source.Head, error) { return source.Head{}, s.err }

func TestAPageIsRefusedForItsRoomsReason(t *testing.T) {
	room := newCounters("a: y1 x1-3 \n c: y1 x1-3")
	for name, c := range map[string]struct {
		src  source.Source
		want source.Reason
	}{
		"erased":             {headless{room, source.ErrErased}, source.Erased},
		"out of reach":       {headless{room, source.ErrUnavailable}, source.Unavailable},
		"an unheard room":    {headless{room, source.ErrUnheard}, source.Unflushed},
		"an unheard replica": {unheardOf{room, source.ErrUnheard}, source.Unflushed},
	} {
		t.Run(name, func(t *testing.T) {
			q := verdict.Query{Room: "r", Replicas: []string{"a", "b"}, Reducer: kv.Reducer{}}
			Equal(t, "the room", Must(verdict.Bisect(t.Context(), c.src, q)).Reason, c.want)
			Equal(t, "the page", answerPage(t, c.src, 3, 2).Report.Reason, c.want)
		})
	}
}

func TestAHashOfAReplicaThatTheCallLeftOutIsAWrongCallWhoeverIsSilent(t *testing.T) {
	src := unheardOf{newCounters("a: x1 \n b: x1 \n c: x1"), source.ErrUnheard}
	search := inspect.AlertQuery{Room: "r", Replicas: []string{"a", "c"}, Hashes: [2]string{"b=1", "b=2"}}
	_, err := inspect.AnswerPage(t.Context(), src, search, verdict.Query{Reducer: kv.Reducer{}})
	Equal(t, fmt.Sprint(err, " is a wrong call"), scope.UnknownReplica(err) && !isRefusal(err), true)
}

func TestAHashWithNoReplicaMayRecurOnAThirdThatIsSilent(t *testing.T) {
	hash := func(x int) string { return hashOfCounts(map[string]int{"x": x}).String() }
	page := "bisect r --hash " + hash(4) + " --hash " + hash(3)
	newShell(t, newCounters("a: x1-4 \n b: x1-4 \n c: x1-2 silent")).expect(page + ` => 3 c"? lacks positions from 3 on`)
	newShell(t, newCounters("a: x1-4 \n b: x1-4 \n c: x1-2")).expect(page + " => 0")
}

func TestSilenceRefusesAPagesYoungSkipAtAClose(t *testing.T) {
	for name, last := range map[string]string{"unloaded": "check", "closed with no check": ""} {
		src := unheardOf{newCounters("a: y1 x1-3 \n b: y1 x1 x3 " + last), source.ErrUnheard}
		Equal(t, name, answerPage(t, src, 3, 2).Report.Outcome, report.Refused)
	}
}
