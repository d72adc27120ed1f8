package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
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
			Equal(r.T, "before it", Must(verdict.Bisect(r.soon(), r.reader, query)).Outcome, verdict.Agree)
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
