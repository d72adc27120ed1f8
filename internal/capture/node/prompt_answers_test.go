package node_test

import (
	"maps"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func TestARecorderSendsAtOnceWhatAQuestionWaitsFor(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		logs := loadAt(r.recorder("home"), 1, "a", "b")
		time.Sleep(5 * time.Second)
		for n := 2; n <= 3; n++ { // the first leaves at once, and the second would wait for the next round
			for _, log := range logs {
				addOne(log, n, n)
			}
			time.Sleep(time.Millisecond)
		}
		r.takesUnder(10*time.Millisecond, "the fresh head", func() {
			Equal(r.T, "its end", int(Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[1].End), 3)
		})
	})
}

func TestAnAnswerComesAsSoonAsAMemberHasLoaded(t *testing.T) {
	for _, loading := range []time.Duration{30 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		withCluster(t, 3, func(r *rig) {
			open, _ := r.moveAmongTheHeard()
			time.AfterFunc(loading, func() { open('y', "c", 2) })
			r.takesUnder(loading+50*time.Millisecond, "the answer", func() {
				Equal(r.T, "the answer", r.answer(r.reader), "misapplied on b")
			})
		})
	}
}

// Replica b seems to skip an event, and its log is idle from then on. No sweeper has seen that.
func TestAHoleInAnIdleLogGetsOnlyTheRestOfItsGrace(t *testing.T) {
	for _, c := range []struct {
		askedAt, parentAt, takes time.Duration
		want                     string
	}{
		{askedAt: 11 * time.Second, want: "skipped on b"},
		{askedAt: 4 * time.Second, takes: 6 * time.Second, want: "skipped on b"},
		{askedAt: 9 * time.Second, parentAt: 9900 * time.Millisecond, takes: time.Second, want: "agree "},
	} {
		withCluster(t, 3, func(r *rig) {
			logs := loadAt(r.recorder("home"), 1, "a", "b")
			time.Sleep(15 * time.Second)
			addOne(logs[0], 2, 2)
			addOne(logs[0], 3, 3)
			applyFound(logs[1], 3, 1)
			if c.parentAt > 0 {
				time.AfterFunc(c.parentAt, func() { applyFound(logs[1], 2, 2) })
			}
			time.Sleep(c.askedAt)
			asked := time.Now()
			Equal(r.T, "the answer", r.answer(r.reader), c.want)
			Equal(r.T, "its time", time.Since(asked).Truncate(100*time.Millisecond), c.takes)
		})
	}
}

// Replica b seems to skip an event, and applies another after each pause. Its own clock proves nothing of the longest.
func TestAPauseCountsTowardAHolesGraceByTheNodesClocks(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		pauses          []time.Duration
		parentIn, takes time.Duration
		want            string
	}{
		{pauses: []time.Duration{11 * s}, want: "skipped on b"},
		{pauses: []time.Duration{3 * s, 5 * s, 3 * s}, want: "skipped on b"},
		{pauses: []time.Duration{7 * s}, takes: 3 * s, want: "skipped on b"},
		{pauses: []time.Duration{9 * s}, parentIn: 700 * time.Millisecond, want: "agree "},
	} {
		withCluster(t, 3, func(r *rig) {
			logs := loadAt(r.recorder("home"), 1, "a", "b")
			time.Sleep(15 * s)
			addOne(logs[0], 2, 2)
			last := 3
			for _, pause := range append([]time.Duration{0}, c.pauses...) {
				time.Sleep(pause)
				addOne(logs[0], last, last)
				applyFound(logs[1], last, last-2)
				last++
			}
			if c.parentIn > 0 {
				time.AfterFunc(c.parentIn, func() { applyFound(logs[1], 2, last-2) })
			}
			asked := time.Now()
			Equal(r.T, "the answer", r.answer(r.reader), c.want)
			Equal(r.T, "its time", (time.Since(asked) + s/10).Truncate(s), c.takes)
		})
	}
}

func TestARecorderThatStallsWhileAMemberIsAwaitedGetsOnlyTheRestOfTheWait(t *testing.T) {
	for cutAt := 5 * time.Second; cutAt < 10*time.Second; cutAt += 2 * time.Second {
		withCluster(t, 3, func(r *rig) {
			r.moveAmongStrangers() // and c never comes back
			time.AfterFunc(cutAt, func() { r.cut("x", "*") })
			r.refusalWithin(11 * time.Second)
		})
	}
}

func TestAnotherRoomsStuckLogHardlyHoldsUpAQuestion(t *testing.T) {
	withCluster(t, 8, func(r *rig) {
		server := r.recorder("home")
		loadAt(server, 1, "a", "b")
		time.Sleep(4500 * time.Millisecond)
		r.cut("home", r.order("r")[2:]...)
		for _, room := range "abcdefgh" {
			give(server, string(room), 1, 1, "x")
		}
		r.takesUnder(50*time.Millisecond, "the fresh head", func() {
			Equal(r.T, "it runs", Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0].Running, true)
		})
	})
}

func TestAHashThatADriftExplainsWaitsForNoStranger(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		logs := loadAt(r.amongStrangers(), 1, "a", "b")
		applyFound(logs[0], 2, 1)
		applyFound(logs[1], 2, 7)
		r.cut("y", "*")
		time.Sleep(5 * time.Second)
		hash := func(count int) string { return Must(recorder.HashState(maps.All(counterAt(2, count).Values))).String() }
		asker := ask.Asker{Source: r.reader, OnCluster: true, Reducer: kv.Reducer{}}
		r.takesUnder(50*time.Millisecond, "the answer", func() {
			answer := Must(asker.Bisect(r.soon(), ask.Question{Room: "r", Hashes: []string{"a=" + hash(2), "b=" + hash(8)}}))
			Equal(r.T, "who drifted", answer.Culprit.Replica, "b")
		})
	})
}

func TestARefusalForAKilledRecordersLogComesAtOnce(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		killed := r.recorder("killed")
		addOne(Must(r.recorder("home").Log("r", "a")), 1, 1)
		addOne(Must(killed.Log("r", "b")), 1, 1)
		time.Sleep(5 * time.Second)
		crash(killed)
		time.Sleep(2 * time.Second)
		r.takesUnder(100*time.Millisecond, "the refusal", func() { Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed") })
	})
}

func TestAnAnswerComesSoonAfterALateParent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		logs := loadAt(r.recorder("home"), 1, "a", "b")
		time.Sleep(15 * time.Second)
		addOne(logs[0], 2, 2)
		addOne(logs[0], 3, 3)
		applyFound(logs[1], 3, 1)
		time.AfterFunc(30*time.Millisecond, func() { applyFound(logs[1], 2, 2) })
		r.takesUnder(60*time.Millisecond, "the answer", func() { Equal(r.T, "the answer", r.answer(r.reader), "agree ") })
	})
}
