package faultsim

import (
	"math/rand/v2"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// meetingKinds each have two ordinary things meet, of which neither does harm alone.
// A seed picks by their number, so another kind needs another range of seeds.
var meetingKinds = []kind{
	{name: "late tails at the edge of retention", expires: true, strike: (*spell).sendLateTails, arrange: sized(3, 5, 5)},
	{name: "repeats at the edge of retention", expires: true, strike: (*spell).sendRepeats, arrange: sized(3, 3, 5)},
	{name: "read errors while reclaiming", lossy: true, strike: (*spell).disturbReclaiming, arrange: withHiccups},
	{name: "read errors while merging", lossy: true, strike: (*spell).disturbMerging, arrange: withHiccupsInAMerge},
	{name: "time bounds over damage", lossy: true, strike: (*spell).seekOverDamage, arrange: sized(3, 3, 4)},
	{name: "time bounds beside an emptied node", lossy: true, strike: (*spell).seekBesideAnEmptiedNode, arrange: sized(3, 3, 4)},
	{name: "first folder beside a dead node", lossy: true, expires: true, strike: (*spell).unpackBesideADeadNode, arrange: sized(3)},
	{name: "roll call on an emptied node", lossy: true, strike: (*spell).leaveRollCallToAnEmptiedNode, arrange: sized(3)},
	{name: "rollback beside a dead node", lossy: true, strike: (*spell).rollBackBesideADeadNode, arrange: withoutReboots},
	{name: "reboots", lossy: true, strike: (*spell).rebootAll},
	{name: "cluster outgrows its first file", strike: (*spell).outgrowFirstFile, arrange: sized(3)},
	{name: "interrupted change that deletes", strike: (*spell).interruptASlip, arrange: thatHeals},
	{name: "interrupted move", lossy: true, strike: (*spell).interruptAMove, arrange: sized(4, 5)},
	{name: "drained node is lost", lossy: true, strike: (*spell).loseADrainedNode, arrange: sized(4, 5)},
	{name: "change that gives up the zones", strike: (*spell).giveUpZones, arrange: withAZoneOfOne},
}

// newMeetingSchedule has one of those, and a few ordinary faults around it. Its machines forget when they lose power.
func newMeetingSchedule(seed uint64) *schedule {
	s := &schedule{seed: seed, reboots: true, retention: cluster.DefaultRetention, serverNames: []string{"s0", "s1", "s2"}, generatedRooms: 1}
	random := s.randomFor("schedule")
	s.nodes, s.sweeping, s.memory = 3+random.IntN(3), random.IntN(2) == 0, oneOf[int64](random, 8<<20, 16<<10)
	meeting := &meetingKinds[(seed-firstMeeting)%uint64(len(meetingKinds))]
	if meeting.expires {
		s.retention = shortRetention
	}
	if meeting.arrange != nil {
		meeting.arrange(s, random)
	}
	s.victim = random.IntN(s.nodes)
	s.add(random, meeting)
	s.faults[0].at = time.Second + s.faults[0].at/8
	for range oneOf(random, 0, 0, 1, 2, 4) {
		if k := &kinds[random.IntN(len(kinds))]; !s.oneFaulty && k.once == "" && (!k.lossy || !meeting.lossy) {
			s.add(random, k)
		}
	}
	return s
}

func sized(nodes ...int) func(*schedule, *rand.Rand) {
	return func(s *schedule, random *rand.Rand) { s.nodes = oneOf(random, nodes...) }
}

// withHiccups also makes many blocks for them to meet.
func withHiccups(s *schedule, _ *rand.Rand) {
	s.hiccups, s.nodes, s.generatedRooms, s.memory = true, 3, 6, 16<<10
}

func withHiccupsInAMerge(s *schedule, random *rand.Rand) {
	s.hiccups = true
	s.endAPeriod(random)
}

// withoutReboots is for a rollback that only the machine's memory can show.
func withoutReboots(s *schedule, _ *rand.Rand) { s.nodes, s.reboots = 3, false }

func thatHeals(s *schedule, random *rand.Rand) {
	s.nodes, s.inZones, s.healAfter, s.oneFaulty = 6, true, 3*time.Second, random.IntN(2) == 0
}

func withAZoneOfOne(s *schedule, _ *rand.Rand) { s.nodes, s.inZones, s.generatedRooms = 5, true, 3 }
