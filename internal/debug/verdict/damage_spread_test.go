package verdict_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// annotate is compute, but "note" writes a note if the list is there, and "quote" makes it a copy of the card.
// "look" reads the card. "drop" deletes the list, its card, its label and its note.
func annotate(event reducer.Event, state reducer.State) error {
	switch word := words(event)[0]; {
	case word == "drop":
		for _, key := range []string{"list", "card", "label", "note"} {
			state.Set(key, nil)
		}
	case word == "look":
		state.Get("card")
	case word == "note" && state.Get("list") != nil:
		state.Set("note", []byte("1"))
	case word == "quote" && state.Get("list") != nil:
		state.Set("note", state.Get("card"))
	}
	return compute(event, state)
}

// A wrong card is deleted by an event that goes wrong itself, and leaves a concurrent note behind.
func TestADifferenceSpreadsOnlyByAnEventThatDependsOnIt(t *testing.T) {
	for _, c := range []struct {
		annotation string
		concurrent bool // the wrong write is in the deletion's stretch
		want       string
	}{
		{"note", false, "w:1 healed, and d:1 lasts"},
		{"note", true, "w:1 healed, and d:1 lasts"},
		{"quote", false, "w:1 lasts"},
	} {
		p, a, b := newPlay()
		p.rule = annotate
		run(1, "list=1 card=1 label=1", a, b)
		write := a.makeAs("w", "card=2")
		var late []deed
		if c.concurrent {
			late = append(late, b.makeAs("o", "look"))
		}
		b.botch(write, "card=3")
		drop, note := a.makeAs("d", "drop"), b.makeAs("n", "%s", c.annotation)
		b.apply(drop)
		b.records[len(b.records)-1]["after"].(object)["label"] = 1
		for _, r := range p.actors { // a has no note to find, and b stops short of its own
			delete(r.records[len(r.records)-1]["before"].(object), "note")
			delete(r.records[len(r.records)-1]["after"].(object), "note")
		}
		a.apply(append(late, note)...)

		answer := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
		got := fmt.Sprint(answer.Culprit.ID, " lasts")
		if answer.Culprit.Healed == report.Healed {
			got = fmt.Sprint(answer.Culprit.ID, " healed, and ", answer.Lasting.ID, " lasts")
		}
		Equal(t, fmt.Sprint(c), got, c.want)
	}
}
