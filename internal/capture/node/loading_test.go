package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/recorder"
)

// loadAt has some replicas list each other, and load the counter.
func loadAt(server *recorder.Recorder, events int, members ...string) (logs []*recorder.Log) {
	for _, replica := range members {
		log := Must(server.Log("r", replica, members...))
		Check(log.Restore(counterAt(events, events)))
		logs = append(logs, log)
	}
	return logs
}

// loadNew opens the logs of a new room, which apply its first event.
func loadNew(server *recorder.Recorder, members ...string) (logs []*recorder.Log) {
	for _, replica := range members {
		log := Must(server.Log("r", replica, members...))
		Check(log.Restore(&recorder.State{Cut: map[string]uint64{}, Values: map[string][]byte{}}))
		addOne(log, 1, 1)
		logs = append(logs, log)
	}
	return logs
}

// amongStrangers returns a server that is heard, once two others have long been cut off.
func (r *rig) amongStrangers() *recorder.Recorder {
	server := r.threeHeardOfFive()['x']
	time.Sleep(15 * time.Second)
	return server
}

func TestALogWithNoRecordIsNoEarlierSession(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		server := r.amongStrangers()
		logs := loadNew(server, "a", "b")
		for _, log := range logs {
			addOne(log, 2, 2)
		}
		Must(server.Log("r", "c"))
		time.Sleep(time.Second)
		checkOnceAsked(2, logs...)
		Equal(r.T, "the others", r.reportOf(r.reader, "a", "b").Outcome, report.Agree)
		checkOnceAsked(2, logs...)
		Equal(r.T, "the logs in doubt, since that replica may be elsewhere", r.doubted(r.reader), "c")
	})
}

func TestARunThatIsLoadingInASilenceLeavesALead(t *testing.T) {
	for _, loading := range []time.Duration{4 * time.Second, 20 * time.Second} {
		withCluster(t, 3, func(r *rig) {
			server := r.amongStrangers()
			logs := loadAt(server, 1, "a", "b", "c")
			for _, log := range logs {
				addOne(log, 2, 2)
			}
			Check(logs[1].Close())
			next := Must(server.Log("r", "b", "a", "b", "c"))
			time.AfterFunc(loading, func() { Check(next.Restore(counterAt(2, 2))); addOne(next, 3, 3) })
			addOne(logs[0], 3, 3)
			addOne(logs[2], 3, 3)
			addOne(logs[0], 4, 99)
			addOne(logs[2], 4, 4)
			time.Sleep(time.Second)
			r.takesUnder(min(loading+2*time.Second, 11*time.Second), "the refusal", func() {
				Equal(r.T, "the lead", r.leadAcrossPauses(), "misapplied on a")
			})
			time.Sleep(loading)
		})
	}
}

func TestAnIdleRoomThatIsLoadedUnderNewNamesHasLeftTheOld(t *testing.T) {
	for want, listed := range map[string][]string{"c d": {"c", "d"}, "b c d": {"b", "c", "d"}} {
		withCluster(t, 3, func(r *rig) {
			server := r.amongStrangers()
			for _, log := range loadNew(server, "a", "b") {
				addOne(log, 2, 2)
				Check(log.Close())
			}
			time.Sleep(5 * time.Second)
			loadAt(server, 2, "c", "d")
			Must(server.Log("r", "d", listed...))
			time.Sleep(5 * time.Second)
			Equal(r.T, "the answer", r.doubted(r.reader), want)
			Equal(r.T, "an export's", r.doubted(r.exported()), want)
		})
	}
}

// skipUntilAResync has b lack an event for a time, and returns its log.
func skipUntilAResync(server *recorder.Recorder, lasted time.Duration) *recorder.Log {
	logs := loadAt(server, 1, "a", "b")
	addOne(logs[0], 2, 2)
	addOne(logs[0], 3, 3)
	applyFound(logs[1], 3, 1)
	time.Sleep(lasted)
	Check(logs[1].Restore(counterAt(3, 3)))
	return logs[1]
}

func TestNoRunBeforeARestoreExplainsALaterHole(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		skipUntilAResync(r.amongStrangers(), 3*time.Second)
		time.Sleep(15 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "skipped on b")
	})
}

func TestAHoleInAnIdleLogLastsUntilItsResync(t *testing.T) {
	for lasted, want := range map[time.Duration]string{15 * time.Second: "skipped on b", 3 * time.Second: "none"} {
		withCluster(t, 3, func(r *rig) {
			server := r.amongStrangers()
			Check(skipUntilAResync(server, lasted).Close())
			Check(Must(server.Log("r", "b", "a", "b")).Restore(counterAt(3, 3)))
			time.Sleep(15 * time.Second)
			Equal(r.T, "the lead", r.leadAcrossPauses(), want)
		})
	}
}

// Replica c's server dies just after b has seemed to skip an event.
func TestALeadGetsNoWaitOfItsOwn(t *testing.T) {
	for _, savedBeforeTheQuestion := range []bool{true, false} {
		withCluster(t, 3, func(r *rig) {
			home, dead := r.recorder("home"), r.recorder("dead")
			time.Sleep(5 * time.Second)
			for n := 1; n <= 3; n++ {
				addOne(Must(home.Log("r", "a")), n, n)
				addOne(Must(dead.Log("r", "c")), n, n)
			}
			b := Must(home.Log("r", "b"))
			addOne(b, 1, 1)
			r.flush(home, dead)
			if savedBeforeTheQuestion {
				applyFound(b, 3, 1)
				r.flush(home)
			} else {
				time.AfterFunc(time.Second, func() { applyFound(b, 3, 1) })
			}
			crash(dead)
			Equal(r.T, "it has a lead", r.refusalWithin(11*time.Second).Lead != nil, savedBeforeTheQuestion)
		})
	}
}
