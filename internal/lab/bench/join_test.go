package bench

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/format/pack"
)

func TestJoinedPacksHaveOneRunForEachLog(t *testing.T) {
	m := &cluster.Map{Level: cluster.TopLevel, Copies: 3, Retention: time.Hour, Nodes: []cluster.Node{{Name: "1"}, {Name: "2"}, {Name: "3"}}}
	s := &clusterShipper{m: m}
	for _, replica := range []string{"a", "b"} {
		log := newShippedLog(PackedLog{LogName: LogName{"r", replica}}, m)
		log.homes = []int{0, 1, 2}
		s.logs = append(s.logs, log)
	}
	run := func(log int, pos history.Pos) PackedRun {
		r := history.Record{Kind: history.Event, ID: history.ID{Origin: "u", Seq: uint64(pos)}, Payload: []byte("1"), Time: 1}
		return PackedRun{Log: log, First: pos, Contents: [][]byte{r.AppendContent(nil)}}
	}
	var rounds []round
	for _, runs := range [][]PackedRun{{run(0, 1)}, {run(1, 1), run(0, 2)}, {run(0, 3)}} {
		rounds = append(rounds, round{shipment: Must(s.Pack(runs)), samples: make([]sample, 1)})
	}
	joined := Must(new(joiner).join(rounds[0], rounds[1:]))
	Equal(t, "samples", len(joined.samples), 3)
	var got []string
	for _, body := range joined.shipment.(*packedShipment).bodies {
		got = append(got, "")
		for _, r := range Must(new(pack.Decoder).Decode(body)) { // which checks their sum
			got[len(got)-1] += fmt.Sprintf("%s:%d-%d ", r.Replica, r.First, r.Last())
		}
	}
	Equal(t, "each node's runs", got, []string{"a:1-3 b:1-1 ", "a:1-3 b:1-1 ", "a:1-3 b:1-1 "})
}

type savedUpTo history.Pos

func (s savedUpTo) Saved() history.Pos { return history.Pos(s) }

func TestARecordThatIsNeverSavedCountsWithItsWaitSoFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acks := WatchAcks(t.Context(), time.Now())
		acks.Add(savedUpTo(1), 1, 10)
		acks.Add(savedUpTo(1), 2, 10)
		acks.Add(savedUpTo(Excused), 3, 10)
		time.Sleep(7 * time.Second)
		got := acks.Between(0, 5*time.Second)
		Equal(t, "saved", got.Saved, int64(10))
		Equal(t, "waits", got.Waits, Spread[time.Duration]{Count: 2, P50: pollEvery, P99: 7 * time.Second, Max: 7 * time.Second})
		Equal(t, "behind", got.Behind, 5*time.Second)
	})
}
