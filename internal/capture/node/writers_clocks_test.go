package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// applyOff has some replicas apply an event, by a clock that is so far ahead.
func applyOff(server *recorder.Recorder, seq uint64, ahead time.Duration, replicas ...string) {
	for _, replica := range replicas {
		applyAt(Must(server.Log("r", replica)), seq, time.Now().Add(ahead))
	}
}

func TestASlowClockPutsNoUntilBeforeTheSilenceThatItLiesIn(t *testing.T) {
	for _, ahead := range []time.Duration{0, -time.Hour} {
		withCluster(t, 3, func(r *rig) {
			home, dead := r.recorder("home"), r.recorder("dead")
			applyOff(home, 1, ahead, "a", "b")
			time.Sleep(15 * time.Second)
			crash(dead)
			time.Sleep(15 * time.Second)
			applyOff(home, 2, ahead, "a", "b")
			applyOff(home, 3, ahead, "a", "b")
			r.flush(home)
			query := verdict.Query{Room: "r", Reducer: kv.Reducer{}, Until: source.Bound{Replica: "a", Pos: 2}}
			Equal(r.T, "in the silence", Must(verdict.Bisect(r.soon(), r.reader, query)).Reason, source.Unflushed)
			query.Until.Pos = 1
			Equal(r.T, "before it", Must(verdict.Bisect(r.soon(), r.reader, query)).Outcome, report.Agree)
		})
	}
}

func TestAFastClockPutsNoSinceAfterTheSealThatItPrecedes(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour} {
		withCluster(t, 3, func(r *rig) {
			home, dead := r.recorder("home"), r.recorder("dead")
			applyOff(home, 1, ahead, "a", "b")
			applyOff(dead, 1, 0, "c")
			r.flush(dead)
			crash(dead)
			applyOff(home, 2, ahead, "a", "b")
			applyOff(home, 3, ahead, "a", "b")
			time.Sleep(15 * time.Second)
			Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "r", Replica: "c"}))
			query := verdict.Query{Room: "r", Reducer: kv.Reducer{}, Since: source.Bound{Replica: "a", Pos: 3}}
			Equal(r.T, "the reason", Must(verdict.Bisect(r.soon(), r.reader, query)).Reason, source.Gap)
		})
	}
}

// Replica b takes as long to load as its clock is slow, so its own records pass for those of an old hole.
func TestAClockThatIsSetAfterASlowLoadProvesNoSkipOnAPage(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, silent := r.recorder("home"), r.recorder("silent")
		time.Sleep(5 * time.Second)
		crash(silent)
		b := Must(home.Log("r", "b"))
		time.Sleep(15 * time.Second)
		for n := 1; n <= 3; n++ {
			addOne(Must(home.Log("r", "a")), n, n)
		}
		for found, seq := range []int{1, 3} {
			event := addition(seq, found)
			if found == 0 {
				event.Changes[0].Before = nil
			}
			event.Time = time.Now().Add(-15 * time.Second)
			Check(b.Append(event))
		}
		Check(b.Check(&recorder.State{Values: counterAt(0, 2).Values}))
		Check(home.Close(r.soon()))
		page := verdict.Query{Room: "r", Reducer: kv.Reducer{}, States: []history.Place{{Replica: "a", Pos: 3}, {Replica: "b", Pos: 3}}}
		Equal(r.T, "the page", Must(verdict.Bisect(r.soon(), r.reader, page)).Reason, source.Unflushed)
	})
}

// Replica b skips u:2, and closes 20 seconds later. One of its peers gets the event only then.
func TestALaggingPeerHidesNoOldSkip(t *testing.T) {
	for _, peers := range [][2]string{{"a", "c"}, {"c", "a"}} {
		withCluster(t, 3, func(r *rig) {
			home, silent := r.recorder("home"), r.recorder("silent")
			time.Sleep(5 * time.Second)
			crash(silent)
			prompt, lagging, b := Must(home.Log("r", peers[0])), Must(home.Log("r", peers[1])), Must(home.Log("r", "b"))
			for n := 1; n <= 3; n++ {
				addOne(prompt, n, n)
			}
			addOne(b, 1, 1)
			applyFound(b, 3, 1)
			time.Sleep(20 * time.Second)
			for n := 1; n <= 3; n++ {
				addOne(lagging, n, n)
			}
			Check(b.Check(&recorder.State{Values: counterAt(0, 2).Values}))
			Check(home.Close(r.soon()))
			page := verdict.Query{Room: "r", Reducer: kv.Reducer{}, States: []history.Place{{Replica: "a", Pos: 3}, {Replica: "b", Pos: 3}}}
			Equal(r.T, "the page, where "+peers[1]+" lags", Must(verdict.Bisect(r.soon(), r.reader, page)).Outcome, report.Split)
		})
	}
}

// As above, but b's last record is an event, by which the nodes can date its run.
func TestAnyPeersRecordDatesASkippedEvent(t *testing.T) {
	for _, peers := range [][2]string{{"a", "c"}, {"c", "a"}} {
		withCluster(t, 3, func(r *rig) {
			home, silent := r.recorder("home"), r.recorder("silent")
			time.Sleep(5 * time.Second)
			crash(silent)
			logs := loadNew(home, peers[0], peers[1], "b")
			prompt, lagging, b := logs[0], logs[1], logs[2]
			addOne(prompt, 2, 2)
			addOne(prompt, 3, 3)
			applyFound(b, 3, 1)
			time.Sleep(20 * time.Second)
			addOne(lagging, 2, 2)
			addOne(lagging, 3, 3)
			applyFound(b, 4, 2)
			Check(home.Close(r.soon()))
			page := verdict.Query{Room: "r", Reducer: kv.Reducer{}, States: []history.Place{{Replica: "a", Pos: 4}, {Replica: "b", Pos: 4}}}
			Equal(r.T, "the page, where "+peers[1]+" lags", Must(verdict.Bisect(r.soon(), r.reader, page)).Outcome, report.Split)
		})
	}
}

// Replica b skips u:2 in a room that then goes quiet, and closes some time later. The silent recorder may have had it next.
func TestAHoleAgesUntilItsLogCloses(t *testing.T) {
	for _, c := range []struct {
		open   time.Duration
		sealed bool
		want   string
	}{{2 * time.Minute, false, "skipped u:2 on b"}, {2 * time.Minute, true, "skipped u:2 on b"}, {3 * time.Second, false, "refused"}, {3 * time.Second, true, "refused"}} {
		withClusterAs(t, 3, retainAWeek, func(r *rig) {
			home, silent := r.recorder("home"), r.recorder("silent")
			time.Sleep(5 * time.Second)
			crash(silent)
			logs := loadNew(home, "a", "b")
			time.Sleep(time.Second)
			addOne(logs[0], 2, 2)
			addOne(logs[0], 3, 3)
			applyFound(logs[1], 3, 1)
			time.Sleep(c.open)
			Check(home.Close(r.soon()))
			if time.Sleep(time.Minute); c.sealed {
				r.sealGone(r.reader)
			}
			page := verdict.Query{States: []history.Place{{Replica: "a", Pos: 4}, {Replica: "b", Pos: 3}}}
			Equal(r.T, fmt.Sprintf("the page, for %+v", c), r.outcomeOf(page), c.want)
		})
	}
}
