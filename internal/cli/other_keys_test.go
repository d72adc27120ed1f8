package cli

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/compare"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// cartEvent is a line of replica a, whose position is its event's number and some more.
func cartEvent(seq, later int, payload, before, after string) string {
	return fmt.Sprintf(`{"room":"r","replica":"a","pos":%d,"id":"a:%d","payload":%s,"before":{%s},"after":{%s}}`+"\n", seq+later, seq, payload, before, after)
}

// addsTea adds the payload to one key, at a rate that another has.
func addsTea(e reducer.Event, s reducer.State) error {
	number := func(text []byte) int { n, _ := strconv.Atoi(string(text)); return n }
	s.Set("tea", fmt.Append(nil, number(s.Get("tea"))+number(e.Payload)*max(number(s.Get("rate")), 1)))
	return nil
}

// answering is a reducer that says less, or other things, of its answers than reducer.Func does.
type answering struct {
	reducer.Reducer
	amend func(e reducer.Event, keys []history.Change)
}

func (a answering) Apply(e reducer.Event, keys []history.Change) error {
	err := a.Reducer.Apply(e, keys)
	if e.Others != nil {
		a.amend(e, keys)
	}
	return err
}

func TestAnEventThatABuildDroppedIsFoundAndRebuilt(t *testing.T) {
	room := cartEvent(1, 0, "5", `"tea":null`, `"tea":5`) + cartEvent(2, 0, "-2", "", "") + cartEvent(3, 0, "1", `"tea":5`, `"tea":6`)
	mended := reducer.Func("mended", addsTea)
	for name, r := range map[string]reducer.Reducer{
		"one that names its keys": mended,
		"one that can't tell": answering{mended, func(e reducer.Event, _ []history.Change) {
			*e.Others, *e.Beyond, *e.Reached, *e.Confined, *e.Unwatched = nil, false, false, false, true
		}},
		"one that only says so": answering{mended, func(e reducer.Event, _ []history.Change) { *e.Others = nil }},
	} {
		found := compareAll(t, roomOf(room), r)[0]
		Equal(t, name, fmt.Sprintf("%s %v %v%s", found.Outcome, found.First, found.Keys, found.Reason), "differs a:2 [tea]")
		Equal(t, name, rebuilt(t, roomOf(room), "a", r), `{"restore":{"cut":{"a":3},"state":{"tea":4}}}`)
	}
	newShell(t, roomOf(likes(1, 1)+cartEvent(2, 0, `{"op":"add","key":"k","n":1}`, "", ""))).expect(`
		compare => 1 first at event a:2.* in k
		rebuild r a => 0 "state":{"k":{"count":2}}`)
}

func TestAKeyThatOnlyTheCandidateReadsIsFetched(t *testing.T) {
	opening := func(state string) string {
		return `{"room":"r","replica":"a","pos":1,"restore":{"cut":{},` + state + "}}\n"
	}
	const unlisted = `"hash":"0123456789abcdef0123456789abcdef"`
	doubled := cartEvent(1, 1, "5", `"tea":null`, `"tea":10`)
	for name, c := range map[string]struct{ room, want string }{
		"the rate that was a constant": {opening(`"state":{"rate":2}`) + doubled, "reproduced "},
		"another rate":                 {opening(`"state":{"rate":3}`) + doubled, "differs "},
		"one that no record gives":     {opening(unlisted) + doubled, "refused undecided"},
		"one that an event has read":   {opening(unlisted) + cartEvent(1, 1, "0", `"rate":2,"tea":1`, `"rate":2,"tea":1`) + cartEvent(2, 1, "5", `"tea":1`, `"tea":11`), "reproduced "},
	} {
		found := compareAll(t, roomOf(c.room), reducer.Func("candidate", addsTea))[0]
		Equal(t, name, fmt.Sprint(found.Outcome, " ", found.Reason), c.want)
	}
}

func TestAGuessThatCreatesAKeyConfirmsNothing(t *testing.T) {
	guessing := answering{reducer.Func("mended", addsTea), func(e reducer.Event, _ []history.Change) { *e.Beyond, *e.Threw = true, true }}
	room := cartEvent(1, 0, "5", `"rate":null`, `"rate":null`)
	Equal(t, "compare", compareAll(t, roomOf(room), guessing)[0].Reason, source.Undecided)
	if got := rebuilt(t, roomOf(room), "a", guessing); !strings.Contains(got, "only guesses") {
		t.Error(got)
	}
}

func TestACandidateThatThrowsDiffers(t *testing.T) {
	throwing := answering{kv.Reducer{}, func(e reducer.Event, keys []history.Change) { keys[0].After, *e.Threw = keys[0].Before, true }}
	Equal(t, "outcome", compareAll(t, roomOf(likes(1, 2)), throwing)[0].Outcome, compare.Differs)
}

func TestADifferenceIsFirstOnlyIfNoUnknownReplayPrecedesIt(t *testing.T) {
	line := func(seq int, payload, whole string) string {
		return fmt.Sprintf(`{"room":"r","replica":"a","pos":%d,"id":"a:%[1]d","payload":%q,"whole":{%s}}`+"\n", seq, payload, whole)
	}
	rest := line(2, "q", `"before":"p","after":"pX","state":"p"`) + line(3, "r", `"before":"pX","after":"pXr"`)
	for first, want := range map[string]source.Reason{`"before":"","after":"p"`: source.Undecided, `"before":"","after":"p","state":""`: ""} {
		found := compareAll(t, roomOf(line(1, "p", first)+rest), appender{})[0]
		Equal(t, first, found.First.String()+string(found.Reason), "a:2"+string(want))
	}
}
