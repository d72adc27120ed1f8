package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

func TestARepeatIsAcknowledgedOnlyOnceTwoNodesHoldIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		var rooms []string
		for i := 0; len(rooms) < 6; i++ {
			if room := fmt.Sprint("r", i); r.order(room)[0] == "n0" { // which then compares for the recorder
				rooms = append(rooms, room)
			}
		}
		first := r.recorder("first")
		for _, room := range rooms {
			r.save(first, room, 1, 10, "x")
		}
		r.cut("first", "n1", "n2")
		r.cut("n0", "n1", "n2")
		for _, room := range rooms {
			give(first, room, 11, 20, "x")
		}
		time.Sleep(5 * time.Second)
		crash(first)
		r.kill("n0")
		r.heal()
		for _, room := range rooms {
			r.record(room, 21, 30, "x")
		}

		r.mu.Lock() // n0 can call its peers, but they can't copy from it
		r.blocked[[2]string{"n1", "n0"}], r.blocked[[2]string{"n2", "n0"}] = true, true
		r.mu.Unlock()
		r.start("n0")
		r.awaitReady("n0")
		r.cut("again", "n1", "n2") // or either may be first to compare
		acknowledged := 0
		defer time.AfterFunc(30*time.Second, r.heal).Stop()
		for _, room := range rooms {
			Equal(t, "the node that has 11 to 20", r.holds("n0", room) >= 20, true)
			again := r.recorder("again")
			r.cut("again", "n0") // or its answer may come before the last is given
			give(again, room, 11, 20, "x")
			r.mend("again", "n0")
			err := again.Flush(r.soon())
			if errors.Is(err, recorder.ErrInGap) { // a node that can't see them has compared, and acknowledged nothing
				continue
			}
			Check(err)
			acknowledged++
			if held := max(r.holds("n1", room), r.holds("n2", room)); held < 30 {
				t.Errorf("%s: all is acknowledged, but no second node has more than %d of 30 records", room, held)
			}
		}
		Equal(t, "some repeat was acknowledged", acknowledged > 0, true)
	})
}

// The second recorder can't know of the first one's stamp, and either copy may arrive first.
func TestARecordThatTwoRunsGiveHasTheStampOfTheEarliestThatHasArrived(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		var given time.Time
		stamp := func() time.Duration {
			Must(r.reader.Head(r.soon(), "r"))
			span := Must(r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: 2, To: 2}}))[0]
			return time.Unix(0, span.Records[2-span.First()].Time).Sub(given).Round(time.Second)
		}
		first := r.recorder("first")
		r.save(first, "r", 1, 1, "x")
		r.cut("first", "*")
		given = time.Now()
		give(first, "r", 2, 2, "x")
		time.Sleep(time.Minute)
		r.record("r", 2, 2, "x")
		Equal(t, "its stamp while the first run is cut off", stamp(), time.Minute)
		r.heal()
		Check(first.Close(r.soon()))
		Equal(t, "its stamp once the first run has arrived", stamp(), time.Duration(0))
	})
}
