package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/recorder"
)

// giveAll gives the same events to room r and many others.
func giveAll(rec *recorder.Recorder, rooms, from, to int, letter string) {
	give(rec, "r", from, to, letter)
	for room := range rooms - 1 {
		give(rec, fmt.Sprint("other", room), from, to, letter)
	}
}

func (r *rig) work(method wire.Method) (total wire.MethodStats) {
	for _, h := range r.hosts {
		for _, m := range h.server.Stats().Methods {
			if m.Name == method.Name {
				total.Calls, total.BytesIn = total.Calls+m.Calls, total.BytesIn+m.BytesIn
			}
		}
	}
	return total
}

func TestLogsAreOpenedAgainWithNoCallsOfTheirOwn(t *testing.T) {
	for _, records := range []int{10, 20} { // with no checkpoint, and past one
		withCluster(t, 3, func(r *rig) {
			const rooms = 200
			old := r.recorder("old")
			giveAll(old, rooms, 1, records, "x")
			r.flush(old)
			Check(old.Close(r.soon()))
			next := r.recorder("next")
			giveAll(next, rooms, records+1, 40, "y")
			Check(next.Close(r.soon()))
			Equal(r.T, "the calls about one log", int(r.work(protocol.Checkpoint.Method).Calls+r.work(protocol.Read.Method).Calls+r.work(protocol.ReadShort.Method).Calls), 0)
			r.expectSound(fmt.Sprintf("x1-%d y%d-40 closed", records, records+1))
		})
	}
}

func TestAnOpeningThatWaitsForACloseAsksForOneTail(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.save(r.recorder("old"), "r", 1, 10, "x")
		r.save(r.recorder("next"), "r", 11, 20, "y")
		Equal(r.T, "the calls for tails", int(r.work(protocol.Tails.Method).Calls), 1)
	})
}

func TestOpeningsAreNotRepeatedOnOtherNodesWhileAllAreBusy(t *testing.T) {
	sent := map[time.Duration]uint64{}
	const slow = 20 * time.Microsecond
	for _, pace := range []time.Duration{0, slow} {
		withCluster(t, 3, func(r *rig) {
			r.pace.Store(int64(pace))
			defer r.pace.Store(0)
			rec := r.recorder("recorder")
			giveAll(rec, 1000, 1, 1, "x")
			r.flush(rec)
			sent[pace] = r.work(protocol.Open.Method).BytesIn
		})
	}
	if sent[slow] > sent[0]*5/4 {
		t.Errorf("busy nodes were sent %d bytes of openings, and idle ones %d", sent[slow], sent[0])
	}
}

func TestManyOpeningsPassACoordinatorThatIsCutOffFromItsPeers(t *testing.T) {
	for i := range 3 {
		withCluster(t, 3, func(r *rig) {
			rec := r.recorder("recorder")
			r.cut(name(i), r.without(name(i))...)
			began := time.Now()
			giveAll(rec, 1000, 1, 1, "x")
			r.flush(rec)
			if took := time.Since(began); took > protocol.MaxLag/2 {
				r.Errorf("they took %v by the fake clock", took)
			}
		})
	}
}

func TestManyShortRunsAreGoneOnFromWithNoReadAndComparedInOne(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		reads := func() int {
			return int(r.work(protocol.Checkpoint.Method).Calls + r.work(protocol.Read.Method).Calls + r.work(protocol.ReadShort.Method).Calls)
		}
		for n := 1; n <= 12; n++ {
			r.record("r", n, n, "x")
		}
		Equal(r.T, "the reads of the openings", reads(), 0)
		again := r.recorder("again")
		r.cut("again", r.names()...) // or it may compare the first records before it has been given the last
		give(again, "r", 1, 13, "x")
		r.heal()
		Check(again.Close(r.soon()))
		Equal(r.T, "the reads of the comparison", reads(), 1)
		r.expectSound("x1-13 closed")
	})
}
