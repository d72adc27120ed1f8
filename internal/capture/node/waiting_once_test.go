package node_test

import (
	"maps"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// refusalWithin asks about the room as on-call does.
func (r *rig) refusalWithin(limit time.Duration, hashes ...string) (answer *report.Report) {
	r.Helper()
	asker := ask.Asker{Source: r.reader, OnCluster: true, Reducer: kv.Reducer{}}
	r.takesUnder(limit, "the refusal", func() { answer = Must(asker.Bisect(r.Context(), ask.Question{Room: "r", Hashes: hashes})).Report })
	Equal(r.T, "the outcome", answer.Outcome, report.Refused)
	return answer
}

func TestADeadRecorderIsWaitedForOnlyOnce(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, dead := r.recorder("home"), r.recorder("dead")
		addOne(Must(home.Log("r", "a")), 1, 1)
		addOne(Must(dead.Log("r", "b")), 1, 1)
		r.flush(home, dead)
		time.Sleep(5 * time.Second)
		crash(dead)
		hash := func(count int) string { return Must(recorder.HashState(maps.All(counterAt(1, count).Values))).String() }
		r.refusalWithin(4*time.Second, "a="+hash(1), "b="+hash(99))
	})
}

func TestARollCallAddsLittleToAWaitThatIsOver(t *testing.T) {
	for frozenAt := 8 * time.Second; frozenAt <= 10*time.Second; frozenAt += 400 * time.Millisecond {
		withCluster(t, 3, func(r *rig) {
			r.moveAmongStrangers() // and c never comes back
			time.AfterFunc(frozenAt, r.freeze)
			r.refusalWithin(11 * time.Second)
			time.Sleep(time.Second)
		})
	}
}

// The room is idle from before c opens until a and b close. If c opens only after that, it may have been on a silent server meanwhile.
func TestAnIdleRunMissesNoMemberThatOpenedBeforeItClosed(t *testing.T) {
	for opensInTime, want := range map[bool]bool{true: false, false: true} {
		withCluster(t, 3, func(r *rig) {
			servers := r.threeHeardOfFive()
			open := func(server rune, replica string, events int) *recorder.Log {
				log := Must(servers[server].Log("r", replica, "a", "b", "c"))
				Check(log.Restore(counterAt(events, events)))
				return log
			}
			time.Sleep(15 * time.Second)
			first := []*recorder.Log{open('x', "a", 1), open('x', "b", 1)}
			for _, log := range first {
				addOne(log, 2, 2)
			}
			time.Sleep(15 * time.Second)
			if opensInTime {
				first = append(first, open('x', "c", 2))
			}
			time.Sleep(5 * time.Second)
			for _, log := range first {
				Check(log.Close())
			}
			time.Sleep(5 * time.Second)
			for _, replica := range []string{"a", "b", "c"} {
				log := open('y', replica, 2)
				addOne(log, 3, 3)
				addOne(log, 4, 4+map[string]int{"b": 99}[replica])
			}
			time.Sleep(5 * time.Second)
			Equal(r.T, "a member is missed", Must(r.reader.Head(r.soon(), "r")).MissesMember, want)
			Equal(r.T, "the lead", r.leadAcrossPauses(), "misapplied on b")
		})
	}
}
