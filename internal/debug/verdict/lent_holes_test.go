package verdict_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// b lends d a snapshot with a hole, early or late, and is then rolled back. Only within the grace was that a late parent, which d never got.
func TestARollbackLeavesAnOldSkipWithItsSkipper(t *testing.T) {
	for _, lentAt := range []int{1, 11} {
		for step, want := range map[time.Duration]string{time.Second: "b", time.Second / 4: "d"} {
			p, a, b := newPlay()
			openEmpty(a, b)
			stored, hole := a.frozen(), [][]string{{"kim:1", "kim:1"}}
			events, d := []deed{a.makeAs("kim", "k+1")}, p.cast("d")
			for i := range 12 {
				events = append(events, a.makeAs("kim", "n+1"))
				b.apply(events[i+1])
				if i == lentAt {
					b.log("check", "state")["except"] = hole
					d.loads(b.frozen(), len(b.records))["except"] = hole
				} else if i > lentAt {
					d.apply(events[i+1])
				}
			}
			b.loads(stored, 1)
			b.apply(events...)
			for range 50 {
				next := a.makeAs("kim", "n+1")
				b.apply(next)
				d.apply(next)
			}
			p.spaceOut(step)
			for _, q := range []verdict.Query{{}, p.page(a, d)} {
				p.want(t, "skipped kim:1 on "+want+" [k]", q)
			}
		}
	}
}

// lentHole is a room in which b has applied a child before its parent, and has lent that state to d.
type lentHole struct {
	*play
	a, b, d *actor
	stored  actor // from before the parent
	events  []deed
	now     time.Time
}

var lacksTheParent = [][]string{{"kim:1", "kim:1"}}

func newLentHole() *lentHole {
	p, a, b := newPlay()
	openEmpty(a, b)
	r := &lentHole{play: p, a: a, b: b, d: p.cast("d"), stored: a.frozen(), now: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)}
	r.events = []deed{a.makeAs("kim", "k+1")}
	r.goOn(1, 0, b)
	r.d.loads(b.frozen(), len(b.records))["except"] = lacksTheParent
	return r
}

// wait dates the records so far, and lets some time pass.
func (r *lentHole) wait(pause time.Duration) {
	for _, a := range r.actors {
		for _, line := range a.records {
			if line["time"] == nil {
				line["time"] = r.now
			}
		}
	}
	r.now = r.now.Add(pause)
}

// goOn has a and some others apply so many new events, each after a pause.
func (r *lentHole) goOn(events int, pause time.Duration, others ...*actor) {
	for range events {
		r.wait(pause)
		r.events = append(r.events, r.a.makeAs("kim", "n+1"))
		for _, other := range others {
			other.apply(r.events[len(r.events)-1])
		}
	}
}

func (r *lentHole) rollBackTheLender() {
	r.b.loads(r.stored, 1)
	r.b.apply(r.events...)
}

func TestALentHoleIsTimedOnlyOnItsLender(t *testing.T) {
	const onTheLoader, inDoubt = "skipped kim:1 on d [k]", "undecided"
	for name, c := range map[string]struct {
		story func(*lentHole)
		want  string
	}{
		"the loader keeps it, and is resynced": {want: onTheLoader + " healed", story: func(r *lentHole) {
			r.rollBackTheLender()
			r.goOn(24, time.Second, r.b, r.d)
			r.d.loads(r.a.frozen(), len(r.a.records))
		}},
		"the lender resyncs from the loader, which keeps it": {want: onTheLoader, story: func(r *lentHole) {
			r.b.loads(r.d.frozen(), len(r.d.records))["except"] = lacksTheParent
			r.rollBackTheLender()
			r.goOn(24, time.Second, r.b, r.d)
		}},
		"the lender falls quiet, and returns by way of the loader's state": {want: inDoubt, story: func(r *lentHole) {
			r.goOn(24, time.Second, r.d)
			r.b.loads(r.d.frozen(), len(r.d.records))["except"] = lacksTheParent
			r.rollBackTheLender()
		}},
		"the lender's clock may have stepped": {want: inDoubt, story: func(r *lentHole) {
			r.goOn(1, time.Minute, r.b, r.d)
			r.rollBackTheLender()
		}},
		"the lender's clock steps back": {want: inDoubt, story: func(r *lentHole) {
			r.goOn(6, time.Second, r.b, r.d)
			r.goOn(1, -time.Hour, r.b, r.d)
			r.goOn(6, time.Second, r.b, r.d)
			r.rollBackTheLender()
		}},
		"the lender keeps it across a restart": {want: "skipped kim:1 on b [k]", story: func(r *lentHole) {
			r.goOn(7, time.Second, r.b, r.d)
			r.b.loads(r.b.frozen(), len(r.b.records))["except"] = lacksTheParent
			r.goOn(7, time.Second, r.b, r.d)
			r.rollBackTheLender()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLentHole()
			c.story(r)
			r.goOn(12, time.Second, r.b, r.d)
			r.wait(0)
			r.want(t, c.want)
		})
	}
}

func TestALenderThatMovedInAYoungHoleLeavesTheSkipWithItsLoaderThoughItsNameIsUsedAgain(t *testing.T) {
	r := newLentHole()
	r.goOn(1, time.Second, r.b, r.d)
	heir := r.cast("j")
	heir.loads(r.b.frozen(), len(r.b.records))["except"] = lacksTheParent
	heir.apply(r.events[0])
	r.goOn(24, time.Second, heir, r.d)
	r.b.loads(r.a.frozen(), len(r.a.records))
	r.goOn(12, time.Second, r.b, heir, r.d)
	r.wait(0)
	found := Must(verdict.Bisect(t.Context(), resumed{r.capture()}, verdict.Query{Room: room, Reducer: r.reducer()}))
	Equal(t, "the answer", gist(found), "skipped kim:1 on d [k]")
}

func TestAJoinerThatFillsAnOldHoleLeavesTheSkipWithItsLender(t *testing.T) {
	OpenBug(t, "joiner-passes-for-a-restarted-lenders-move")
	r := newLentHole()
	r.goOn(24, time.Second, r.b, r.d)
	joiner := r.cast("j")
	joiner.loads(r.b.frozen(), len(r.b.records))["except"] = lacksTheParent
	joiner.apply(r.events[0])
	r.b.loads(r.a.frozen(), len(r.a.records))
	r.goOn(12, time.Second, r.b, joiner, r.d)
	r.wait(0)
	src := r.capture()
	src.SetMembers(room, "a", "b", "d", "j")
	found := Must(verdict.Bisect(t.Context(), resumed{src}, verdict.Query{Room: room, Reducer: r.reducer()}))
	Equal(t, "the answer", gist(found), "skipped kim:1 on b [k]")
}
