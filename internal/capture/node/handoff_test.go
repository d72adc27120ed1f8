package node_test

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// Each of the spare's records is an extent of its own, and the room never stands still.
func TestASpareShedsScatteredCopiesThatTheHomesHave(t *testing.T) {
	const records = 400
	withCluster(t, 4, func(r *rig) {
		order, log := r.order("r"), packtest.NewLog("r", "a", 1, 2*records)
		spare, put := order[3], func(name string, pos history.Pos) {
			Must(r.hosts[name].node.Store().Append(r.soon(), packtest.Pack(log.Run(1, pos, pos))))
		}
		write := func(from, to history.Pos, homes []string) {
			for pos := from; pos <= to; pos++ {
				for _, home := range homes {
					put(home, pos)
				}
				if pos%2 == 0 {
					put(spare, pos)
					time.Sleep(time.Second)
				}
			}
		}
		write(1, records, order[:3])
		if held := r.holds(spare, "r"); held > records/4 {
			r.Errorf("the spare still holds %d of its %d records", held, records/2)
		}
		r.hosts[order[2]].full.Store(true)
		time.Sleep(2 * time.Second)
		write(records+1, 2*records, order[:2])
		if held := r.holds(spare, "r"); held < records/2 {
			r.Errorf("the spare holds only %d records, though a home lacks %d of them", held, records/2)
		}
	})
}

func TestSlowHomesPutNoClaimOnALeavingNode(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		r.edit(membership.Drain("n3"))
		r.awaitWhole()
		rec := r.recorder("recorder")
		r.latency.Store(int64(1200 * time.Millisecond))
		r.save(rec, "r", 1, 1, "x")
		r.latency.Store(0)
		time.Sleep(3 * time.Second)
		Equal(r.T, "the logs on it", len(Must(r.hosts["n3"].node.Store().Room("r")).Logs), 0)
	})
}
