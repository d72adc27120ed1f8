package verdict_test

import (
	"maps"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/reducer"
)

// overwrittenBeforeAMatch has b write k, perhaps wrongly, and overwrite that before it gets a's concurrent event.
func overwrittenBeforeAMatch(done string, snapshots bool) *play {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(1, "n+1", a, b)
	concurrent, first := a.make("j=1"), (&actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}).make("k=1")
	b.botch(first, done)
	second := b.make("k=2")
	b.apply(concurrent)
	a.apply(first, second)
	for _, each := range p.actors {
		if !snapshots {
			delete(each.records[0]["whole"].(object), "state")
		}
		each.log("check", "state")
	}
	run(2, "n+1", a, b)
	return p
}

func TestAWholeStatesEventThatNothingCanVouchForGetsNoAgreement(t *testing.T) {
	overwrittenBeforeAMatch("k=9", true).want(t, "misapplied u:1 on b [*] healed unwitnessed")
	overwrittenBeforeAMatch("k=1", true).want(t, "agree")
	overwrittenBeforeAMatch("k=9", false).want(t, "undecided")
	overwrittenBeforeAMatch("k=1", false).want(t, "agree", verdict.Query{Since: at("a:6")})
}

func TestAWholeStateWithNoSnapshotAgreesWhereEachStepIsShared(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(5, "n+1", a, b)
	for _, each := range p.actors {
		delete(each.records[0]["whole"].(object), "state")
	}
	p.want(t, "agree")
}

// hiddenByAConcurrentWrite has b do something for u:1, between events that both record alike. A concurrent write then hides what.
func hiddenByAConcurrentWrite(done string, coldIsRecorded bool) *play {
	p, a, b := newPlay()
	if run(1, "k=1 cold=1", a, b); !coldIsRecorded {
		beginCapture(a, b)
		a.log("restore", "hash")
		b.log("restore", "hash")
	}
	run(40, "n+1", a, b)
	concurrent, doubted := a.make("k<9"), (&actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}).make("k<2 asks")
	b.botch(doubted, done)
	b.apply(concurrent)
	a.apply(doubted)
	run(80, "n+1", a, b)
	return p
}

func TestAKeyedEventThatNothingCanVouchForGetsNoAgreement(t *testing.T) {
	asking := reducer.Func("asking", func(event reducer.Event, state reducer.State) error {
		if slices.Contains(words(event), "asks") && state.Get("cold") == nil {
			return reducer.ErrRejected
		}
		return compute(event, state)
	})
	for _, c := range []struct {
		name, done     string
		coldIsRecorded bool
		reducer        reducer.Reducer
		since, want    string
	}{
		{"a reducer that keeps to its keys", "k=5", false, nil, "", "misapplied u:1 on b [k] healed unwitnessed"},
		{"one that asks for a key that no record gives", "k=5", false, asking, "", "undecided"},
		{"a key that shows the fault", "k=5", true, asking, "", "undecided"},
		{"a key that clears the record", "k<2", true, asking, "", "agree"},
		{"a guess that misses the record", "k=5", false, guessing{}, "", "undecided"},
		{"a guess that confirms it", "k<2", false, guessing{}, "", "agree"},
		{"a range that leaves it out", "k=5", false, guessing{}, "a:60", "agree"},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, q := hiddenByAConcurrentWrite(c.done, c.coldIsRecorded), verdict.Query{Reducer: c.reducer}
			if c.since != "" {
				q.Since = at(c.since)
			}
			p.want(t, c.want, q)
			if src := p.capture(); c.reducer != nil { // the marks say where to look
				s := visit.NewSweeper(src, src, c.reducer)
				s.Pace = pace
				sweep(t, s)
				Equal(t, "swept by that reducer", gist(ask(t, src, q)), c.want)
			}
		})
	}
}

func TestTwoRecordsWithOneFaultDoNotVouchForEachOther(t *testing.T) {
	for done, want := range map[string]string{"k=5": "undecided", "k<2": "agree"} {
		for _, goesBack := range []bool{false, true} {
			p, a, b := newPlay()
			faulty := []*actor{b}
			if !goesBack {
				faulty = append(faulty, p.cast("c"))
			}
			run(1, "k=1", a, faulty...)
			concurrent, doubted := a.make("k<9"), (&actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}).make("k<2")
			if goesBack {
				b.log("check", "state")
				before, pos := actor{name: b.name, state: maps.Clone(b.state), cut: maps.Clone(b.cut), heads: slices.Clone(b.heads)}, len(b.records)
				b.botch(doubted, done)
				b.loads(before, pos)
			}
			for _, each := range faulty {
				each.botch(doubted, done)
				each.apply(concurrent)
			}
			a.apply(doubted)
			run(3, "n+1", a, faulty...)
			p.want(t, want, verdict.Query{Reducer: guessing{}})
		}
	}
}

// guessing can only confirm a record, as the Node package's command does beside a Date.
type guessing struct{}

func (guessing) Name() string { return "guessing" }

func (guessing) Apply(event reducer.Event, keys []history.Change) error {
	err := reducer.Func("", compute).Apply(event, keys)
	if event.Threw != nil {
		*event.Threw, *event.Beyond = true, true
	}
	return err
}

func TestAnAgreementOnAWholeStateBeginsAtItsFirstSnapshotSinceExpiry(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(20, "n+1", a, b)
	concurrent, first := a.make("j=1"), (&actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}).make("k=1")
	b.botch(first, "k=9")
	second := b.make("k=2")
	b.apply(concurrent)
	a.apply(first, second)
	a.log("check", "state")
	b.log("check", "state")
	run(5, "n+1", a, b)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	r := ask(t, src, verdict.Query{Reducer: p.reducer()})
	Equal(t, "the answer", gist(r), "agree")
	for _, begins := range r.Begins {
		Equal(t, "where it begins on "+begins.Replica, *begins.Pos, history.Pos(23))
	}
	Equal(t, "the replicas on which it says so", len(r.Begins), 2)
	Equal(t, "a range that is said to hold the fault", gist(ask(t, src, verdict.Query{Reducer: p.reducer(), Since: at("a:19")})), "undecided")
}
