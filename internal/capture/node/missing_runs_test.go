package node_test

import (
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func (r *rig) reportOf(src source.Source, replicas ...string) *verdict.Report {
	return Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Replicas: replicas, Reducer: kv.Reducer{}}))
}

// doubted names the replicas for which the room is refused.
func (r *rig) doubted(src source.Source) string {
	var replicas []string
	for _, m := range r.reportOf(src).Missing {
		replicas = append(replicas, m.Replica)
	}
	return strings.Join(replicas, " ")
}

// applyOwnKey applies an event that sets a key of its own.
func applyOwnKey(log *recorder.Log, id history.ID, parents ...history.ID) {
	Check(log.Append(&recorder.Event{ID: id, Parents: parents, Payload: []byte(`{"op":"add","key":"` + id.String() + `","n":1}`),
		Changes: []history.Change{{Key: id.String(), After: []byte(`{"count":1}`)}}}))
}

func TestAReplicasLaterEventsShowThatItsLogIsIncomplete(t *testing.T) {
	b1, b2, b3, a1 := history.ID{Origin: "b", Seq: 1}, history.ID{Origin: "b", Seq: 2}, history.ID{Origin: "b", Seq: 3}, history.ID{Origin: "a", Seq: 1}
	for want, parents := range map[string][]history.ID{"b": {a1, b1}, "": {b1}} { // in the second, b applies b:2 only on its echo
		withCluster(t, 3, func(r *rig) {
			home := r.recorder("home")
			a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
			for _, log := range []*recorder.Log{a, b} {
				applyOwnKey(log, b1)
				applyOwnKey(log, a1)
				applyOwnKey(log, b2, parents...)
			}
			Check(b.Close())
			applyOwnKey(a, b3, b2)
			r.flush(home)
			Equal(r.T, "the logs in doubt", r.doubted(r.reader), want)
			Equal(r.T, "in an export", r.doubted(r.exported()), want)
		})
	}
}

func TestNoSplitIsTheEarliestWhileAListedMemberLacksItsAncestors(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b", "c")
		peers := r.recorder("peers")
		for n := 2; n <= 3; n++ {
			addOne(Must(peers.Log("r", "a", "a", "b", "c")), n, n)
			addOne(Must(peers.Log("r", "b", "a", "b", "c")), n, n+n/3)
		}
		r.flush(peers)
		Equal(r.T, "the answer", r.coverage(r.reader), "refused unflushed, lead misapplied on b, suspect misapplied on b")
		Equal(r.T, "the logs in doubt", r.doubted(r.reader), "c")
		Equal(r.T, "the others", r.reportOf(r.reader, "a", "b").Outcome, verdict.Split)
	})
}

func TestANewcomerMayHaveJoinedARoomWithNoListOnASilentRecorder(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		addOne(Must(home.Log("r", "a")), 1, 1)
		addOne(Must(home.Log("r", "b")), 1, 1)
		time.Sleep(15 * time.Second)
		r.cut("away", "*")
		addOne(Must(away.Log("r", "c")), 1, 99)
		time.Sleep(15 * time.Second)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
		Equal(r.T, "an export", r.answer(r.exported()), "refused unflushed")
		Equal(r.T, "the replicas that it suggests", r.reportOf(r.reader, r.reportOf(r.reader).Others...).Outcome, verdict.Agree)
		r.heal()
		r.flush(away)
		Equal(r.T, "after it", r.answer(r.reader), "misapplied on c")
	})
}

func TestAnEmptiedNodeAloneEndsNoRollCall(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recorder("away")
		r.unload("a", "b")
		r.cut("away", "*")
		r.kill("n0", "n1")
		r.wipe("n2")
		time.Sleep(15 * time.Second)
		Equal(r.T, "the roll call", source.SilenceOf(r.reader.CallRoll(r.soon(), "r")), source.Unknown)
	})
}

func TestASweptSplitIsRefusedWhileALogThatLacksItsAncestorsIsCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		addOne(Must(away.Log("r", "c")), 1, 1)
		for n := 1; n <= 3; n++ {
			addOne(Must(home.Log("r", "a")), n, n)
			addOne(Must(home.Log("r", "b")), n, n+n/3)
		}
		Equal(r.T, "while c only lags", r.watch()(), "misapplied on b [misapplied]")
		time.Sleep(5 * time.Second)
		addFirstOf(away, "c", "concurrent") // so that it doesn't stand still
		r.cut("away", "*")
		addOne(Must(away.Log("r", "c")), 2, 99)
		Equal(r.T, "just after the cut", r.answer(r.reader), "refused unflushed")
	})
}

func TestAReplicaThatClosesBeforeItsLastEchoLeavesNoDoubt(t *testing.T) {
	OpenBug(t, "last-edit-before-a-close-refuses-a-healthy-room")
	b1, b2 := history.ID{Origin: "b", Seq: 1}, history.ID{Origin: "b", Seq: 2}
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
		applyOwnKey(a, b1)
		applyOwnKey(b, b1)
		applyOwnKey(a, b2, b1)
		Check(b.Close())
		Check(a.Close())
		r.flush(home)
		Equal(r.T, "the logs in doubt", r.doubted(r.reader), "")
	})
}
