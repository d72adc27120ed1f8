package node_test

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func TestAPageWaitsOnceAndSaysForWhat(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, far := r.recorder("home"), r.recorder("far")
		for n := 1; n <= 2; n++ {
			addOne(Must(home.Log("r", "a", "a", "b")), n, n)
		}
		r.flush(home)
		time.AfterFunc(5*time.Second, func() { // b joins, and is cut off before it has the page's state
			addOne(Must(far.Log("r", "b")), 1, 1)
			r.flush(far)
			r.cut("far", "*")
		})

		hash := func(count int) string { return Must(recorder.HashState(maps.All(counterAt(2, count).Values))).String() }
		began, told := time.Now(), make(chan string, 8)
		asker := ask.Asker{Source: r.reader, Reducer: kv.Reducer{}}
		asker.Waiting = func(awaited string) { told <- fmt.Sprint(time.Since(began).Truncate(time.Second), " ", awaited) }
		r.takesUnder(11*time.Second, "the refusal", func() {
			answer := Must(asker.Bisect(r.Context(), ask.Question{Room: "r", Hashes: []string{hash(2), hash(99)}}))
			Equal(r.T, "the outcome", answer.Outcome, report.Refused)
		})
		Equal(r.T, "what it said first", <-told, "0s a replica that may be loading the room")
	})
}

// moveAmongStrangers has three members load a room on x, while two other servers are cut off. Then c leaves, and b goes wrong.
func (r *rig) moveAmongStrangers() (open func(server rune, replica string, events int) *recorder.Log, a *recorder.Log) {
	return moveAmong(r.threeHeardOfFive())
}

// moveAmongTheHeard is the same, with no server cut off.
func (r *rig) moveAmongTheHeard() (open func(server rune, replica string, events int) *recorder.Log, a *recorder.Log) {
	r.retain(time.Hour)
	return moveAmong(map[rune]*recorder.Recorder{'x': r.recorder("x"), 'y': r.recorder("y")})
}

func moveAmong(servers map[rune]*recorder.Recorder) (open func(server rune, replica string, events int) *recorder.Log, a *recorder.Log) {
	open = func(server rune, replica string, events int) *recorder.Log {
		log := Must(servers[server].Log("r", replica, "a", "b", "c"))
		Check(log.Restore(counterAt(events, events)))
		return log
	}
	time.Sleep(15 * time.Second)
	a, b, c := open('x', "a", 1), open('x', "b", 1), open('x', "c", 1)
	time.Sleep(15 * time.Second)
	for _, log := range []*recorder.Log{a, b, c} {
		addOne(log, 2, 2)
	}
	Check(c.Close())
	time.Sleep(2 * time.Second)
	addOne(a, 3, 3)
	addOne(b, 3, 3)
	addOne(a, 4, 4)
	addOne(b, 4, 99)
	return open, a
}

func TestASplitWaitsForAMemberThatIsBetweenServers(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		open, _ := r.moveAmongTheHeard()
		time.AfterFunc(4*time.Second, func() { open('y', "c", 2) })
		Equal(r.T, "the answer", r.answer(r.reader), "misapplied on b")
	})
}

func TestAShortRunMissesNoMemberThatWasStillLoading(t *testing.T) {
	for loading, want := range map[time.Duration]bool{3 * time.Second: false, time.Minute: true} {
		withCluster(t, 3, func(r *rig) {
			open, a := r.moveAmongStrangers()
			Check(a.Close())
			a = open('y', "a", 4)
			Check(a.Check(counterAt(4, 4)))
			Check(a.Close())
			time.Sleep(loading)
			open('z', "a", 4)
			addOne(open('y', "c", 2), 3, 3)
			time.Sleep(15 * time.Second)
			Equal(r.T, "a member is missed", Must(r.reader.Head(r.soon(), "r")).MissesMember, want)
			Equal(r.T, "the lead", r.leadAcrossPauses(), "misapplied on b")
		})
	}
}

func TestAHoleThatOpensDuringAWaitGetsItsWholeGrace(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		open := func(replica string) *recorder.Log { return Must(home.Log("r", replica, "a", "b", "c")) }
		for n := 1; n <= 3; n++ {
			addOne(open("a"), n, n)
		}
		addOne(open("b"), 1, 1)
		r.flush(home)
		time.AfterFunc(8*time.Second, func() {
			applyFound(open("b"), 3, 1)
			addOne(open("c"), 1, 1)
		})
		time.AfterFunc(12*time.Second, func() { applyFound(open("b"), 2, 2) })
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
		time.Sleep(5 * time.Second)
	})
}

func TestNoRefusalWaitsForAMemberThatLeftLongAgo(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.moveAmongStrangers()
		time.Sleep(20 * time.Second)
		r.takesUnder(2*time.Second, "the refusal", func() { Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed") })
	})
}

func TestADriftStandsBesideADeadRecorderIfTheClosedLogsHaveItsPast(t *testing.T) {
	for events, want := range map[int]string{1: "refused unflushed", 3: "drift on b"} {
		withCluster(t, 3, func(r *rig) {
			home := r.amongStrangers()
			logs := loadNew(home, "a", "b", "c")
			for n := 2; n <= 4; n++ {
				addOne(logs[0], n, n)
				if applyFound(logs[1], n, n-1+n/3*50); n <= events {
					addOne(logs[2], n, n)
				}
			}
			Check(home.Close(r.soon()))
			r.takesUnder(2*time.Second, "the answer", func() { Equal(r.T, "the answer", r.answer(r.reader), want) })
		})
	}
}

// slowOpenings shows one more log at each wait for a flush, and no more of that one than its first record.
type slowOpenings struct {
	source.Source
	shown int
}

func (s *slowOpenings) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	head.Logs = head.Logs[:min(s.shown, len(head.Logs))]
	if last := &head.Logs[len(head.Logs)-1]; len(head.Logs) == s.shown {
		last.End, last.Chain = 1, Must(s.Read(ctx, room, []source.Range{{Replica: last.Replica, From: 1, To: 1}}))[0].ChainAt(1)
	}
	return head, err
}

func (s *slowOpenings) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	s.shown++
	return s.Head(ctx, room)
}

func TestAnOpeningThatComesDuringTheSecondWaitIsWaitedFor(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		for replica, count := range map[string]int{"a": 2, "b": 2, "c": 2, "d": 99} {
			log := Must(home.Log("r", replica))
			addOne(log, 1, 1)
			addOne(log, 2, count)
		}
		time.Sleep(3 * time.Second)
		Equal(r.T, "the answer", r.answer(&slowOpenings{r.reader, 2}), "misapplied on d")
	})
}
