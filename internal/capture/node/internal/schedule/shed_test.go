package schedule

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

// plant is a node with a queue, and recorders that act on its word half a second later. Work is in seconds of the node's time.
type plant struct {
	Shedder
	now, shedAt time.Time
	queue       float64
	backlog     [cluster.Partitions]float64
	words       []int
}

// run offers so many times the node's capacity. It returns the share of that which was used, and the longest queue.
func (p *plant) run(offered float64, during time.Duration) (used float64, longest time.Duration) {
	const tick, heardAfter = 50 * ms, 10
	each := offered * tick.Seconds() / cluster.Partitions
	for range during / tick {
		shed := 0
		if len(p.words) >= heardAfter {
			shed = p.words[len(p.words)-heardAfter]
		}
		if shed > 0 {
			p.shedAt = p.now
		}
		catchUp := 2 + p.now.Sub(p.shedAt).Seconds()/2 // as in package flow
		for i := range p.backlog {
			if p.backlog[i] += each; i < cluster.Partitions-shed {
				sent := min(p.backlog[i], catchUp*each)
				p.backlog[i], p.queue = p.backlog[i]-sent, p.queue+sent
			}
		}
		done := min(p.queue, tick.Seconds())
		p.queue, p.now, used = p.queue-done, p.now.Add(tick), used+done
		queue := time.Duration(p.queue * float64(time.Second))
		p.words, longest = append(p.words, p.Word(queue, p.now).Partitions), max(longest, queue)
	}
	return used / during.Seconds(), longest
}

func (p *plant) current() (share float64) {
	for _, waiting := range p.backlog {
		if waiting < 1e-9 {
			share += 1.0 / cluster.Partitions
		}
	}
	return share
}

func TestPastCapacityTheNodeStaysBusyAndItsQueueShort(t *testing.T) {
	for _, offered := range []float64{1.2, 2, 4} {
		p := &plant{now: time.Unix(1e9, 0)}
		p.run(offered, 30*time.Second)
		used, longest := p.run(offered, 90*time.Second)
		if used < 0.9 || longest > time.Second || p.current() < 0.75/offered {
			t.Errorf("offered %v: it used %.2f, its queue reached %v, and %.2f of the rooms are current", offered, used, longest, p.current())
		}
		used, _ = p.run(0.5, 30*time.Second)
		Equal(t, fmt.Sprintf("offered %v, and then half: it uses %.2f", offered, used), used > 0.75, true)
		p.run(0.5, 25*time.Minute)
		Equal(t, "in the end all are current", p.current(), 1.0)
		Equal(t, "and none is shed", p.Word(0, p.now).Partitions, 0)
	}
}

func TestAHiccupShedsNothing(t *testing.T) {
	p := &plant{now: time.Unix(1e9, 0)}
	p.run(0.5, time.Second)
	p.queue = 0.9
	p.run(0.5, 10*time.Second)
	for _, shed := range p.words {
		Equal(t, "partitions", shed, 0)
	}
}

func TestOnlyABusyNodeFollowsWhatRecordersShed(t *testing.T) {
	for queue, follows := range map[time.Duration]bool{0: false, shedTo: true} {
		var s Shedder
		now, shed := time.Unix(1e9, 0), 0
		for range 10 {
			now = now.Add(shedEvery)
			s.Heed(cluster.Partitions/2, now)
			shed = s.Word(queue, now).Partitions
		}
		Equal(t, fmt.Sprint("with a queue of ", queue, " it sheds ", shed), shed > cluster.Partitions/3, follows)
	}
}

func TestAPromotionLastsWhileAReaderWaitsAndAMomentLonger(t *testing.T) {
	p := &plant{now: time.Unix(1e9, 0)}
	p.run(2, 10*time.Second)
	const last = cluster.Partitions - 1
	isHeld := func(after time.Duration) bool {
		p.run(2, after)
		return p.Word(shedTo, p.now).Holds(last)
	}
	leave := p.Promote(last, p.now)
	Equal(t, "held while a reader waits", isHeld(10*time.Second), false)
	leave(p.now)
	Equal(t, "just after", isHeld(time.Second), false)
	Equal(t, "later", isHeld(promotedFor), true)
	for partition := range cluster.Partition(cluster.Partitions) {
		p.Promote(partition, p.now)
	}
	Equal(t, "promoted by a walk over all rooms", len(p.Word(shedTo, p.now).Promoted), mostPromoted)
}

func TestTheRecordersQueueCountsOnlyWhileTheCoresAreBusyByFits(t *testing.T) {
	for busyEvery, sheds := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		var s Shedder
		began, shed := time.Unix(1e9, 0), 0
		for passed := shedEvery; passed < 20*time.Second; passed += shedEvery {
			now := began.Add(passed)
			shed = s.Word(s.WholeQueue(0, 2*time.Second, passed%busyEvery == 0, now), now).Partitions
		}
		Equal(t, fmt.Sprint("busy every ", busyEvery, ", it sheds ", shed), shed > cluster.Partitions/2, sheds)
	}
}
