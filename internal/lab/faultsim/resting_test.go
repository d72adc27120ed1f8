package faultsim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

var restingKinds = []kind{
	{name: "packs missed in turn", strike: (*spell).missInTurn},
	{name: "level rises", once: "rises", strike: (*spell).raiseLevel},
}

var missedInTurn, levelRises = &restingKinds[0], &restingKinds[1]

// newRestingSchedule takes a plain, an aimed, a runs' or a merging schedule, and aims it at the rule that a node takes
// a short run only on what it holds. Half of them mix versions, and half of their merges leave records short.
func newRestingSchedule(seed uint64) *schedule {
	const unused = 60_000_000 // by those kinds' own tests
	firsts := []uint64{1, firstAimed, firstRuns, firstMerging}
	s := newSchedule(seed - firstResting + unused + firsts[seed%uint64(len(firsts))])
	random := s.randomFor("resting")
	s.oneFaulty, s.fewKeys, s.longRests = false, true, random.IntN(8) > 0
	s.mergesShort, s.oldServer = random.IntN(2) == 0, oneOf(random, "", "", s.serverNames[1])
	for range 1 + random.IntN(2) {
		s.add(random, missedInTurn)
		f := &s.faults[len(s.faults)-1]
		f.at, f.lasts = f.at/2, between(random, 3*time.Second, 10*time.Second)
	}
	for range random.IntN(3) {
		s.add(random, &shortKinds[random.IntN(len(shortKinds))])
	}
	if s.beginsOld = random.IntN(4) == 0; s.beginsOld {
		s.add(random, levelRises)
		s.faults[len(s.faults)-1].at /= 3
	}
	return s
}

func (s *schedule) keys() int {
	if s.fewKeys {
		return 3
	}
	return 20
}

func (s *schedule) spellingRate() int64 {
	if s.mergesShort {
		return 1
	}
	return 0
}

// missInTurn has one node miss all packs, and then another. The first must then be the second copy of records
// that rest on those it has missed. Repair can't help it, and the disks are audited before it could.
func (s *spell) missInTurn() {
	var names []string
	for _, h := range s.everyHost() {
		names = append(names, h.name)
	}
	deaf := slices.Index(names, s.host.name)
	if deaf < 0 {
		return
	}
	defer s.network.cut(across(names[deaf:deaf+1], slices.Concat(names[:deaf], names[deaf+1:]))...)()
	var missing atomic.Pointer[string]
	s.background.Go(func() {
		random := s.randomFor("turns " + s.at.String())
		for began := time.Now(); time.Since(began) < s.lasts; {
			missing.Store(&names[deaf])
			time.Sleep(between(random, 300*time.Millisecond, 2*time.Second))
			missing.Store(&names[(deaf+1+random.IntN(len(names)-1))%len(names)])
			lasts := between(random, 500*time.Millisecond, 3*time.Second)
			s.auditAfter(lasts / 2)
			time.Sleep(lasts)
		}
	})
	s.meddle(func(node string, packed []byte, _ *rand.Rand) []byte {
		if name := missing.Load(); name != nil && node == *name {
			return nil
		}
		return packed
	})
}

// auditAfter adds an audit, at the first acknowledgement after some time.
func (w *world) auditAfter(wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.audits = append(w.audits, time.Since(w.began)+wait)
	slices.Sort(w.audits)
}

// lowerLevel gives a new cluster the level before short records, and returns its admin's file.
func lowerLevel(admin *cluster.Config, nodes []*cluster.Config) *cluster.Config {
	m := admin.Map.Next()
	m.Version, m.Level = admin.Map.Version, protocol.ShortLevel-1
	Check(admin.Authority.SignFirst(m, nodes))
	for i := range nodes {
		nodes[i] = nodes[i].WithMap(m)
	}
	return admin.WithMap(m)
}

func (s *spell) raiseLevel() {
	s.administer(func(ctx context.Context, admin *wire.Client) (*cluster.Map, error) {
		_, err := membership.Admin{Nodes: admin}.Upgrade(ctx)
		return admin.View().Map(), err
	})
}
