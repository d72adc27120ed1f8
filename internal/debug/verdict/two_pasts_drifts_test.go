package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// In each test the replicas are equal in one past. In the other they differ in a key that no retained record gives.

// retainedIn lists each log's records, and the state's hash and the cut at which they begin.
// It leaves out the chain's hashes, from which nothing can be learnt of an expired record.
func retainedIn(t *testing.T, src source.Source) string {
	var all strings.Builder
	for _, log := range Must(src.Head(t.Context(), room)).Logs {
		start := Must(src.Checkpoint(t.Context(), room, log.Replica, log.Expired))
		fmt.Fprintf(&all, "%s %d %d %v %x\n", log.Replica, log.Expired, log.End, start.State, start.Cut)
		for _, span := range Must(src.Read(t.Context(), room, []source.Range{{Replica: log.Replica, From: log.Expired + 1, To: log.End}})) {
			for _, record := range span.Records {
				if record.Pos > log.Expired {
					fmt.Fprintf(&all, "%q\n", record.AppendContent(nil))
				}
			}
		}
	}
	return all.String()
}

// Limit: A key that drifts shows only once a record or a check gives it. Until then the room agrees, and `last_checks` says how far
// that is proved. What to do: log checks. `bisect` asks `Log.Watch` and the Node package for one.
func TestADriftThatNoRecordGivesHasTheRecordsOfASoundRoom(t *testing.T) {
	var twins []string
	for drifts, afterChecks := range map[bool]report.Outcome{false: report.Agree, true: report.Split} {
		p, a, b := newPlay()
		run(1, "idle=1", a, b)
		checkAll(a, b)
		if drifts {
			a.secretly("idle=7")
		}
		run(3, "n+1", a, b)
		src := p.capture()
		twins = append(twins, retainedIn(t, src))
		report := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", gist(report), "agree")
		Equal(t, "what no check of a covers", fmt.Sprint(*report.LastChecks[0].Unchecked), "[3 5]")

		checkAll(a, b)
		Equal(t, "after a check on each", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome, afterChecks)
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

// A running hash adds up what events changed. In one past a's key drifts from 1 to 7, and is set to 2 on both.
// In the other it drifts from 2 to 7, and a then sets it to 1 by mistake. The sums are the same.
//
// Limit: Once a healed drift has expired, only the sweeper's marks know of it. Without them the room is refused as `expired`. A
// joiner or a returning replica can cost a quiet room its marks. What to do: log a `check` on each replica, at the same events.
func TestAnExpiredDriftThatHealedHasTheRecordsOfASplitThatLasts(t *testing.T) {
	for name, loseMarks := range map[string]func(p *play, a, b *actor, step func(func())){
		"it was never swept": nil,
		"a joiner is saved before its source": func(p *play, a, b *actor, step func(func())) {
			guest := p.cast("guest")
			step(func() { guest.loadsByHash(*b, len(b.records)+1) })
			step(func() { b.log("check", "hash") })
			step(func() { run(1, "n+1", a, b, guest) })
		},
		"many loaders return": func(p *play, a, b *actor, step func(func())) {
			var deeds []deed
			for i := range 11 {
				step(func() {
					b.log("check", "hash")
					guest := p.cast(fmt.Sprint("guest", i))
					guest.loadsByHash(*b, len(b.records))
					deeds = append(deeds, a.make("n+1"), a.make("n+1"))
					b.apply(deeds[2*i:]...)
					guest.apply(deeds[2*i])
				})
			}
			step(func() {
				for i, guest := range p.actors[2:] {
					guest.apply(deeds[2*i+1:]...)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			var twins []string
			for _, equal := range []bool{true, false} {
				p, a, b := newPlay()
				if equal {
					run(1, "k=1", a, b)
					a.secretly("k=7")
					run(1, "k=2", a, b)
				} else {
					run(1, "k=2", a, b)
					a.secretly("k=7")
					a.botch(b.makeAs("kim", "k=2"), "k=1")
				}
				run(40, "n+1", a, b)
				src := p.capture()
				sweeper := visit.NewSweeper(src, src, p.reducer())
				step := func(steps func()) {
					captureNews(p, src, steps)
					src.SetTail(room, "a", source.Live)
					src.SetTail(room, "b", source.Live)
					sweep(t, sweeper)
				}
				if loseMarks != nil {
					step(func() {})
				}
				src.Expire(room, "a", 32)
				src.Expire(room, "b", 32)
				if loseMarks != nil {
					loseMarks(p, a, b, step)
				}
				twins = append(twins, retainedIn(t, src))
				refused := ask(t, src, verdict.Query{Reducer: p.reducer()})
				Equal(t, "the answer", gist(refused), "expired")
				Equal(t, refused.Detail, strings.Contains(refused.Detail, "aren't known to be equal"), true)

				step(func() { checkAll(p.actors...) })
				Equal(t, "they agree after a check on each", ask(t, src, verdict.Query{Reducer: p.reducer()}).Outcome == report.Agree, equal)
			}
			Equal(t, "the twins' records", twins[0], twins[1])
		})
	}
}

// loadsByHash is loads for a restore that lists no key.
func (a *actor) loadsByHash(from actor, pos int) {
	restore := a.loads(from, pos)
	delete(restore, "state")
	restore["hash"] = a.hash()
}
