package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/reducer/kv"
)

const pastTheLease = 6 * time.Minute

// scoped is the answer, and how many places it says it doesn't cover.
func (r *rig) scoped(src source.Source) string {
	return fmt.Sprint(r.answer(src), " ", len(Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}})).Unheard))
}

func TestNoLeaseEndsTheWaitBeforeAnAgreementPastAClose(t *testing.T) {
	for name, fall := range map[string]func(r *rig){
		"it is cut off":      func(r *rig) { r.recorder("next"); r.cut("next", "*") },
		"its queue is stuck": func(r *rig) { r.queueing(pump.Host) },
		"it ends in an outage": func(r *rig) {
			idle := r.recorder("idle")
			time.Sleep(time.Second)
			r.kill(r.names()...)
			Check(idle.Close(r.soon()))
			r.start(r.names()...)
		},
	} {
		for _, hinted := range []bool{false, true} {
			const want = "refused unflushed 0"
			t.Run(fmt.Sprint(name, hinted), func(t *testing.T) {
				withCluster(t, 3, func(r *rig) {
					if r.retain(time.Hour); hinted {
						r.leaveBehind()
					} else {
						r.unload("a", "b")
					}
					fall(r)
					time.Sleep(time.Minute)
					Equal(r.T, "within the lease", r.scoped(r.reader), want)
					time.Sleep(pastTheLease)
					Equal(r.T, "past it", r.scoped(r.reader), want)
					Equal(r.T, "an export", r.scoped(r.exported()), want)
					if name != "its queue is stuck" {
						r.restartInTurn()
						Equal(r.T, "after the nodes' restart", r.scoped(r.reader), want)
						Equal(r.T, "recorders that status lists", len(r.reader.AbsentFrom(r.soon(), r.names())), 1)
						r.excuseAbsent(1)
						closedLogs := map[bool]int{false: 2, true: 1}[hinted]
						Equal(r.T, "once it is excused", r.scoped(r.reader), fmt.Sprint("agree  ", closedLogs))
					}
				})
			})
		}
	}
}

func TestARoomThatIsLoadedAgainInASilenceAnswersItsPageAndGivesALead(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.unload("a", "b")
		home := r.recorder("home")
		r.recorder("vanished")
		r.cut("vanished", "*")
		time.Sleep(time.Minute)
		for _, replica := range []string{"a", "b"} {
			Check(Must(home.Log("r", replica)).Restore(counterAt(1, 1)))
			addOne(Must(home.Log("r", replica)), 2, 2)
		}
		applyFound(Must(home.Log("r", "b")), 2, 2)
		Equal(r.T, "at first", r.leadAcrossPauses(), "duplicate on b")
		page := verdict.Query{Room: "r", Reducer: kv.Reducer{}, States: []history.Place{{Replica: "a", Pos: 3}, {Replica: "b", Pos: 4}}}
		Equal(r.T, "a page", Must(verdict.Bisect(r.soon(), r.reader, page)).Outcome, report.Split)
		time.Sleep(pastTheLease)
		Equal(r.T, "much later", r.leadAcrossPauses(), "duplicate on b")
	})
}

func TestNoLeaseMakesASkipOfALateParent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		home, away := r.recorder("home"), r.recorder("away")
		a, b, second := Must(home.Log("r", "a")), Must(home.Log("r", "b")), history.ID{Origin: "u", Seq: 2}
		addOne(a, 1, 1)
		addOne(a, 2, 2)
		applyFound(a, 3, 2, second)
		addOne(b, 1, 1)
		applyFound(b, 3, 1, second)
		Check(b.Close())
		time.Sleep(5 * time.Second)
		r.cut("away", "*")
		applyFound(Must(away.Log("r", "b")), 2, 2)
		time.Sleep(pastTheLease)
		Equal(r.T, "the answers", r.watch()(), "refused unflushed []")
	})
}
