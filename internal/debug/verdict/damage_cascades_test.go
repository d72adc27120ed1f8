package verdict_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// cardList is compute for a list of the cards x and y. "note x" gives x a note, if the card is there, and marks it with 100.
// "drop" deletes the cards, and the notes of those that are marked. A faulty build leaves the notes behind,
// and its record doesn't list them unless the event is "drop listing".
func cardList(faulty bool) func(reducer.Event, reducer.State) error {
	return func(event reducer.Event, state reducer.State) error {
		switch w := words(event); {
		case w[0] == "note" && state.Get(w[1]) != nil:
			state.Set(w[1], fmt.Append(nil, number(string(state.Get(w[1])))+100))
			state.Set(w[1]+"note", []byte("1"))
		case w[0] == "drop":
			for _, card := range []string{"x", "y"} {
				switch marked := number(string(state.Get(card))) >= 100; {
				case marked && !faulty:
					state.Set(card+"note", nil)
				case marked && slices.Contains(w, "listing"):
					state.Get(card + "note")
				}
				state.Set(card, nil)
			}
		}
		return compute(event, state)
	}
}

// spoilVote has each way for b to get a's vote for x wrong.
var spoilVote = map[report.Kind]func(b *actor, vote deed){
	report.Duplicate:  func(b *actor, vote deed) { b.apply(vote, vote) },
	report.Misapplied: func(b *actor, vote deed) { b.botch(vote, "x+5") },
	report.Drift:      func(b *actor, vote deed) { b.apply(vote); b.secretly("x+5") },
	report.Content:    func(b *actor, vote deed) { vote.payload = "x+5"; b.apply(vote) },
}

// dropSpoiledCard has b spoil x, and then both drop the list. The first of the faulty replicas has just noted a card,
// and the other replica gets that note after its drop. Both have had the other card's note all along, if it is noted.
func dropSpoiledCard(first report.Kind, card, payload string, otherIsNoted bool, faulty ...string) (p *play, a, b *actor) {
	p, a, b = newPlay()
	p.rule = cardList(false)
	openEmpty(a, b)
	run(1, "x=1 y=1", a, b)
	if otherIsNoted {
		run(1, "note "+strings.Trim("xy", card), a, b)
	}
	spoilVote[first](b, a.makeAs("v", "x+1"))
	noter, dropper := a, b
	if faulty[0] == b.name {
		noter, dropper = b, a
	}
	note := noter.makeAs("n", "note %s", card)
	p.rule = cardList(slices.Contains(faulty, dropper.name))
	drop := dropper.makeAs("d", "%s", payload)
	p.rule = cardList(true)
	noter.apply(drop)
	p.rule = cardList(false)
	dropper.apply(note)
	return p, a, b
}

// wantOfEachBoard checks the room's answer and the page's, for each first fault and each card that may be noted.
func wantOfEachBoard(t *testing.T, want, drop string, otherIsNoted bool, faulty ...string) {
	for first := range spoilVote {
		for _, card := range []string{"x", "y"} {
			t.Run(fmt.Sprintf("%s, %s, a note on %s, another %v, faulty %v", first, drop, card, otherIsNoted, faulty), func(t *testing.T) {
				p, a, b := dropSpoiledCard(first, card, drop, otherIsNoted, faulty...)
				whole, _ := p.askEveryWay(t, p.capture())
				page := ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), States: []history.Place{a.end(), b.end()}})
				for _, r := range []*report.Report{whole, page} {
					Equal(t, gist(r), r.Outcome, report.Split)
					Equal(t, "the culprit", r.Culprit.Kind, first)
					got := map[report.Healing]string{report.Healed: "healed", report.Unhealed: "lasts", report.HealingUnknown: "unknown"}[r.Culprit.Healed]
					if c := r.Lasting; c != nil {
						got += fmt.Sprint(", and ", c.Kind, " ", c.ID, " on ", c.Replica, " lasts")
					}
					Equal(t, gist(r), got, want)
				}
			})
		}
	}
}

func TestWhatACascadeLeavesBehindIsNotTheDamageOfACardThatItDeletes(t *testing.T) {
	t.Parallel()
	for _, faulty := range [][]string{{"a"}, {"b"}, {"a", "b"}, {"b", "a"}} {
		for _, otherIsNoted := range []bool{false, true} {
			wantOfEachBoard(t, "healed, and misapplied d:1 on "+faulty[0]+" lasts", "drop", otherIsNoted, faulty...)
		}
	}
}

// Nothing says whether a bug that both replicas have goes by the damaged card.
func TestAFaultThatBothShareProvesNoSpread(t *testing.T) {
	wantOfEachBoard(t, "unknown", "drop listing", true, "a", "b")
	wantOfEachBoard(t, "unknown", "drop listing", true, "b", "a")
}
