package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// addFirstOf saves an origin's first event, which adds to a key of that name.
func addFirstOf(rec *recorder.Recorder, replica, origin string, parents ...history.ID) {
	Check(Must(rec.Log("r", replica)).Append(&recorder.Event{
		ID: history.ID{Origin: origin, Seq: 1}, Parents: parents, Payload: fmt.Appendf(nil, `{"op":"add","key":%q,"n":1}`, origin),
		Changes: []history.Change{{Key: origin, After: []byte(`{"count":1}`)}},
	}))
	Check(rec.Flush(context.Background()))
}

func TestTheRangeThatARefusalGivesAnswersInARoomThatHasMoved(t *testing.T) {
	for seed := range uint64(12) {
		withCluster(t, 3, func(r *rig) {
			random, rec := rand.New(rand.NewPCG(seed, 0)), r.recorder("server")
			for n := 1; n <= 6; n++ {
				if n == 3 {
					time.Sleep(5 * time.Second)
					r.freeze()
					time.Sleep(15 * time.Second)
				}
				for _, replica := range []string{"a", "b", "c"} {
					if moves := n == 6 || n >= 3 && random.IntN(2) == 0; moves {
						Check(Must(rec.Log("r", replica)).Close())
						r.flush(rec)
						if seed%2 == 0 {
							Check(Must(rec.Log("r", replica)).Restore(counterAt(n-1, n-1)))
						}
					}
					addOne(Must(rec.Log("r", replica)), n, n)
					if seed >= 6 && n == 2 { // which no other has, so that no log's end is a common cut
						addFirstOf(rec, replica, "only "+replica)
					}
				}
			}
			q := verdict.Query{Room: "r", Reducer: kv.Reducer{}}
			if seed%2 == 0 {
				Equal(r.T, "while it is live", r.scoped(r.reader), "refused unflushed 0")
				Check(rec.Close(r.soon()))
			}
			refusal := Must(verdict.Bisect(r.soon(), r.reader, q))
			if refusal.Reason != source.Unflushed || refusal.Whole == nil {
				r.Fatalf("seed %d: %+v", seed, refusal)
			}
			if refusal.Unlisted {
				q.Replicas = refusal.Replicas
			}
			replica, pos, _ := strings.Cut(refusal.Whole.Until, ":")
			q.Until = source.Bound{Replica: replica, Pos: history.Pos(Must(strconv.Atoi(pos)))}
			Equal(r.T, fmt.Sprint("seed ", seed, ", until ", refusal.Whole.Until), Must(verdict.Bisect(r.soon(), r.reader, q)).Outcome, report.Agree)
		})
	}
}

func TestAParentThatComesJustAfterAMoveIsNotListedAsSkipped(t *testing.T) {
	for comes, want := range map[bool]int{true: 0, false: 1} {
		withCluster(t, 3, func(r *rig) {
			first, next, parent := r.recorder("first"), r.recorder("next"), history.ID{Origin: "parent", Seq: 1}
			for rec, replica := range map[*recorder.Recorder]string{next: "a", first: "b"} {
				Check(Must(rec.Log("r", replica)).Restore(counterAt(1, 1)))
			}
			addFirstOf(next, "a", "parent")
			addFirstOf(next, "a", "child", parent)
			addFirstOf(first, "b", "child", parent)
			Check(first.Close(r.soon()))
			sweeper := visit.NewSweeper(r.reader, nil, kv.Reducer{})
			for range 3 {
				Equal(r.T, "listed during the move", len(Must(sweeper.Sweep(r.soon(), "r")).Splits), 0)
				time.Sleep(time.Second)
			}
			if comes {
				addFirstOf(next, "b", "parent")
			}
			time.Sleep(10 * time.Second)
			Equal(r.T, "listed after the grace", len(Must(sweeper.Sweep(r.soon(), "r")).Splits), want)
		})
	}
}

func TestAReaderIsToldAtOnceOfARunThatMayLieBetweenTwoOthers(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.moveBothTwice()
		check := func(src source.Source) {
			log := Must(timeline.At(r.soon(), src, "r", Must(src.Head(r.soon(), "r"))).Log("a"))
			pos, _ := log.Unheard(2, history.MaxPos)
			Equal(r.T, "the place", pos, history.Pos(2))
		}
		check(r.reader)
		check(r.exported())
	})
}

func TestAFaithfulLoadOfAnUnheardSnapshotIsNoLead(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		middle, last, peer := r.recorder("middle"), r.recorder("last"), r.recorder("peer")
		r.unload("a", "b")
		r.cut("middle", "*")
		time.Sleep(time.Second)
		unheard := Must(middle.Log("r", "a"))
		Check(unheard.Restore(counterAt(1, 7)))
		Check(unheard.Close())
		time.Sleep(time.Second)
		Check(Must(last.Log("r", "a")).Restore(counterAt(1, 7)))
		addFirstOf(last, "a", "x")
		addFirstOf(peer, "b", "x")
		crash(peer)
		time.Sleep(15 * time.Second)
		Equal(r.T, "the answer", r.watch()(), "refused unflushed []")
	})
}

func TestADiffAtACutInsideAnUnheardRunSaysSo(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		r.unload("a", "b")
		r.freeze() // b applies the second and third events there
		time.Sleep(15 * time.Second)
		addOne(Must(home.Log("r", "a")), 2, 2)
		Check(Must(home.Log("r", "b")).Restore(counterAt(3, 3)))
		r.flush(home)
		room, replayer := Must(timeline.Open(r.soon(), r.reader, "r")), replay.New(kv.Reducer{})
		defer replayer.Close()
		_, err := inspect.Match(room.Logs, replayer, source.Bound{})
		Equal(r.T, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "no node has heard of, from position 2"), true)
	})
}
