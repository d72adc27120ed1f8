package faultsim

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// mergingRetention has periods of a minute, and lets nothing expire.
	mergingRetention = 2 * time.Hour
	mergingFile      = dataDir + "/blocks/merging.blocks"
)

var cutMerge = kind{name: "merge cut short", strike: (*spell).cutMerges}

// newMergingSchedule takes a plain, an aimed, an erasing or a runs' schedule, and has a period end amid its faults.
func newMergingSchedule(seed uint64) *schedule {
	firsts := []uint64{1, firstAimed, firstErasing, firstRuns}
	s := newSchedule(seed - firstMerging + firsts[seed%uint64(len(firsts))])
	random := s.randomFor("merging")
	s.endAPeriod(random)
	s.add(random, &cutMerge)
	s.faults[len(s.faults)-1].at = 0
	return s
}

// endAPeriod also gives the nodes so little memory that there are many blocks to merge by then.
func (s *schedule) endAPeriod(random *rand.Rand) {
	s.memory = 16 << 10
	if !s.expiring() {
		s.retention, s.beginsAt = mergingRetention, time.Minute-between(random, 4*time.Second, workTime)
	}
}

// cutMerges strikes every node that may be faulty, since they all merge the same records at about the same time.
func (s *spell) cutMerges() {
	hosts := []*host{s.host}
	if !s.oneFaulty {
		hosts = s.everyHost()
	}
	var cuts sync.WaitGroup
	for _, h := range hosts {
		one := *s
		one.host, one.random = h, s.randomFor("merge of "+h.name)
		cuts.Go(one.cutMerge)
	}
	cuts.Wait()
}

// awaitMerge reports whether the node has begun one.
func (s *spell) awaitMerge() bool {
	begun := make(chan struct{})
	s.host.drive.change(func() { s.host.drive.beginsMerge = sync.OnceFunc(func() { close(begun) }) })
	select {
	case <-begun:
		return true
	case <-time.After(2 * workTime):
		return false
	}
}

// cutMerge kills a node at some step of its next merge, often with its power.
func (s *spell) cutMerge() {
	if !s.awaitMerge() {
		return
	}
	undo := []func(){s.host.crash(s.random.IntN(30))}
	if s.random.IntN(3) > 0 {
		undo = append(undo, s.host.powerOff(oneOf(s.random, 0, 50, 100)))
	}
	s.note("%s is killed as it merges", s.host.name)
	s.locked(func() { s.tally.MergesCut++ })
	s.until(undo...)
	time.Sleep(5 * time.Second) // for the next merge to meet the clients too
}
