package verdict_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// Only a's log holds the event. Replica b got it right, and its log opens later, with no `from`.
// A snapshot that a newer reducer has made leaves the same records, so the fault is only a suspect.
func TestAFaultThatOnlyOneLogHoldsIsNoDriftOfALaterLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		p := &play{rule: compute, numbers: map[string]uint64{}}
		names := r.Perm(3)
		a, b, c := p.cast(fmt.Sprint(names[0])), p.cast(fmt.Sprint(names[1])), p.cast(fmt.Sprint(names[2]))
		whole := r.IntN(4) == 0
		a.whole, b.whole, c.whole = whole, whole, whole
		form, third := []string{"state", "hash"}[r.IntN(2)], []string{"absent", "behind", "wrong alike", "late"}[r.IntN(4)]
		work := func(events int, others ...*actor) {
			for range events {
				run(1, []string{"n+1", "m+1"}[r.IntN(2)], a, others...)
			}
		}
		work(1+r.IntN(5), b, c)
		others := []*actor{b, c}
		wrong := b.makeAs("kim", "n+1")
		switch a.botch(wrong, "n+9"); third {
		case "wrong alike":
			c.botch(wrong, "n+9")
		case "late":
			c.apply(wrong)
		default:
			others = others[:1]
		}
		work(r.IntN(5), others...)
		beginCapture(b)
		b.log("restore", form)
		if work(r.IntN(3), others...); third == "late" {
			beginCapture(c)
			c.log("restore", form)
		} else if third == "absent" {
			beginCapture(c)
		}
		work(r.IntN(5), others...)
		showsTheKey := form == "state" || whole || slices.ContainsFunc(b.records, func(line object) bool { return line["payload"] == "n+1" })
		guilty := []string{fmt.Sprintf("misapplied %s on %s false", wrong.id, a.name)}
		if third == "wrong alike" {
			guilty = append(guilty, fmt.Sprintf("misapplied %s on %s false", wrong.id, c.name))
		}
		t.Run(fmt.Sprint(seed, " ", form, " ", third, " whole ", whole), func(t *testing.T) {
			src := p.capture()
			src.SetMembers(room, namesOf(slices.DeleteFunc(p.actors, func(a *actor) bool { return a.records == nil }))...)
			answer, swept := p.askEveryWay(t, src)
			page := ask(t, src, verdict.Query{Reducer: p.reducer(), States: []history.Place{a.end(), b.end()}})
			listed := swept.Splits
			if swept.Suspect != nil {
				listed = append(listed, swept.Suspect.Split)
			}
			Equal(t, "the reason", answer.Reason, source.Undecided)
			for way, splits := range map[string][]*report.Culprit{"room": splitsIn(answer), "page": splitsIn(page), "listing": listed} {
				var got []string
				for _, c := range splits {
					got = append(got, fmt.Sprint(c.Kind, " ", c.ID, " on ", c.Replica, " ", c.Healed == report.Healed))
				}
				mayBeSilent := way == "listing" && !showsTheKey // no record then proves that the replicas differ
				if len(got) == 0 && !mayBeSilent || slices.ContainsFunc(got, func(split string) bool { return !slices.Contains(guilty, split) }) {
					t.Errorf("the %s gives %q, want only %q", way, got, guilty)
				}
			}
		})
	}
}

// logged spells all that a play's replicas have recorded.
func (p *play) logged() string {
	logs := map[string][]object{}
	for _, a := range p.actors {
		logs[a.name] = a.records
	}
	return string(Must(json.Marshal(logs)))
}

// wantEverywhere demands one split of the room, its export, the sweeper's listing and the page of two replicas.
func (p *play) wantEverywhere(t *testing.T, want string, x, y *actor) {
	t.Helper()
	src := p.capture()
	src.SetMembers(room, namesOf(p.actors)...)
	r, swept := p.askEveryWay(t, src)
	Equal(t, "the room", gist(r), want)
	Equal(t, "listed splits", len(swept.Splits), 1)
	Equal(t, "the listing", gist(&report.Report{Culprit: swept.Splits[0]}), want)
	Equal(t, "the page", gist(ask(t, src, verdict.Query{Reducer: p.reducer(), States: []history.Place{x.end(), y.end()}})), want)
}

func TestASourceIsNotSaidToSkipWhatOnlyItsJoinerLacks(t *testing.T) {
	t.Parallel()
	for way := range 16 {
		named, except, sourceGetsIt, relayed := way&1 != 0, way&2 != 0, way&4 != 0, way&8 != 0
		t.Run(fmt.Sprintf("from %v, except %v, the source gets it %v, relayed %v", named, except, sourceGetsIt, relayed), func(t *testing.T) {
			p, a, b := newPlay()
			openEmpty(a, b)
			run(5, "n+1", a, b)
			parent, child := a.make("k+1"), a.make("j+1")
			b.apply(child)
			joins := func(name string, source *actor) *actor {
				joiner := p.cast(name)
				joiner.restores(source, "", "state", named)
				if except {
					joiner.records[0]["restore"].(object)["except"] = [][]string{{"a:1", "a:1"}}
				}
				run(2, "n+1", a, p.actors[1:]...)
				return joiner
			}
			source := b
			if relayed {
				source = joins("relay", b)
			}
			joiner := joins("joiner", source)
			if relayed {
				source.apply(parent)
			}
			if sourceGetsIt {
				b.apply(parent)
			}
			run(20, "n+1", a, p.actors[1:]...)
			if sourceGetsIt && !except { // the joiner's snapshot claims the event, and no record of its own lacks it
				p.wantDoubts(t, "undecided; suspect skipped a:1 on joiner [k]")
				p.want(t, "undecided", verdict.Query{Replicas: []string{"a", "joiner"}})
				swept := p.sweep(t, p.capture())
				Equal(t, "listed splits", len(swept.Splits), 0)
				Equal(t, "listed as differing", strings.Contains(swept.Unexplained, `"a" and "joiner" differ`), true)
				return
			}
			want := map[bool]string{true: "skipped a:1 on joiner [k]", false: "skipped a:1 on b [k]"}[sourceGetsIt]
			p.wantEverywhere(t, want, a, joiner)
			p.want(t, want, verdict.Query{Replicas: []string{"a", "joiner"}})
		})
	}
}

// Limit: A drift at a snapshot names no replica if its source logged no check there, or no `from` orders two copies. What to do:
// use `Log.Snapshot`.
func TestADriftBeforeAnUncheckedSnapshotHasTheRecordsOfOneWithIt(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"state", "hash"} {
		past := func(atSource, atLoader string, afterwards func(a, b, c *actor)) (*play, *actor, *actor) {
			p, a, b := newPlay()
			c := p.cast("c")
			run(1, "k+1", a, c)
			a.secretly(atSource)
			b.restores(a, atLoader, form, true)
			afterwards(a, b, c)
			run(3, "n+1", a, b, c)
			return p, a, b
		}
		keys := map[string]string{"state": "[k]", "hash": "[]"}[form]
		before, _, _ := past("k=9", "", func(_, _, _ *actor) {})
		p, a, b := past("", "k=9", func(_, _, _ *actor) {})
		Equal(t, "the records", before.logged(), p.logged())
		if form == "hash" { // a stored state leaves these records too, until some log rules that out
			p.wantDoubts(t, "earlier; suspect drift [] between [0 1]")
			p.actors[2].log("check", form)
			p.want(t, "drift [] between [0 1]")
			p.want(t, "earlier", verdict.Query{States: []history.Place{a.end(), b.end()}}) // that log is no part of the page
		} else {
			p.wantEverywhere(t, "drift [k] between [0 1]", a, b)
		}

		p, a, b = past("", "k=9", func(a, _, _ *actor) { a.log("check", form) })
		p.wantEverywhere(t, "drift on b "+keys+" between [0 1]", a, b)
		p, a, b = past("", "k=9", func(a, b, c *actor) { run(1, "k+1", a, b, c) })
		p.wantEverywhere(t, "drift on b [k] between [0 1]", a, b)
		p, _, _ = past("", "k=9", func(a, b, c *actor) {
			run(1, "n+1", a, b, c)
			c.restores(a, "", form, true)
		})
		p.want(t, "drift "+keys+" between [0 1]") // no record of a's own says that it was sound
	}
}

// Replica a gives two snapshots at one position. Either it drifts between them, or b spoils the second.
func TestASoundSnapshotFromTheSamePositionConvictsNoLoader(t *testing.T) {
	for form, keys := range map[string]string{"state": "[k]", "hash": "[]"} {
		past := func(atSource, atLoader string) (*play, *actor, *actor) {
			p, a, b := newPlay()
			c := p.cast("c")
			run(1, "k+1", a, c)
			c.restores(a, "", form, true)
			a.secretly(atSource)
			b.restores(a, atLoader, form, true)
			run(3, "n+1", a, b, c)
			return p, b, c
		}
		inherited, _, _ := past("k=9", "")
		spoiled, b, c := past("", "k=9")
		Equal(t, "the records", inherited.logged(), spoiled.logged())
		spoiled.wantEverywhere(t, "drift "+keys+" between [0 1]", b, c)
	}
}

func TestASpoiledRestoreAndItsCopyWithNoFromNameNeither(t *testing.T) {
	past := func(spoiler int, named bool) *play {
		p, a, b := newPlay()
		c := p.cast("c")
		run(1, "k+1", a, b, c)
		first, second := p.actors[spoiler], p.actors[1-spoiler]
		if first.restores(first, "k=9", "state", false); named {
			second.log("check", "state") // or the first may have copied its drift
		}
		second.restores(first, "", "state", named)
		run(3, "k+1", a, b, c)
		return p
	}
	Equal(t, "the records", past(0, false).logged(), past(1, false).logged())
	for spoiler, name := range []string{"a", "b"} {
		p := past(spoiler, false)
		p.wantEverywhere(t, "drift [k] between [1 2]", p.actors[0], p.actors[2])
		p = past(spoiler, true)
		p.wantEverywhere(t, "drift on "+name+" [k] between [1 2]", p.actors[0], p.actors[2])
	}
}

// Replica a restarts wrongly, or loads the state of b, which has drifted.
func TestARestartWithNoFromMayBeAResyncFromAnIdlePeer(t *testing.T) {
	past := func(peerDrifts, goesOn bool) *play {
		p, a, b := newPlay()
		if run(2, "k+1", a, b); peerDrifts {
			b.secretly("k=9")
			a.restores(b, "", "state", false)
		} else {
			a.restores(a, "k=9", "state", false)
		}
		if goesOn {
			run(1, "k+1", a, b)
		}
		return p
	}
	Equal(t, "the records", past(true, false).logged(), past(false, false).logged())
	past(true, false).want(t, "drift [k] between [2 3]")
	past(false, true).want(t, "drift on a [k] between [2 3]")
}

func TestAGuessedSourceLendsADriftNoKeyOnWhichTheReplicasDiffered(t *testing.T) {
	p, a, b := newPlay()
	b.botch(a.make("k+1"), "k+5")
	run(1, "n+1", a, b)
	p.cast("c").restores(b, "k=7 n=9", "state", false)
	src := p.capture()
	src.SetMembers(room, "a", "b", "c")
	_, swept := p.askEveryWay(t, src)
	Equal(t, "the listing", listedGists(swept), "misapplied a:1 on b [k] healing unknown") // c has its k from either side
	Equal(t, "past that split", doubts(ask(t, src, verdict.Query{Reducer: p.reducer(), Since: verdict.Bound{Replica: "a", Pos: 2}})), "undecided; suspect drift [n] between [0 1] healing unknown")
}
