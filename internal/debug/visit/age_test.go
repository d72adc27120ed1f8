package visit_test

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/lab/sim"
)

// The ages are multiples of 16 segments, so that the indexes merge alike at both.
const (
	young, old = 32 * 4 * pace, 320 * 4 * pace
	news       = 12 * pace // the events that land after the past, over four visits
	// A query reads whole blocks of each log, so its count depends on where those end. The old room has 122,880 records.
	queryBlocks = 2 * 3 * 2048
)

// mishap is something that happens to a room of some age, which the sweeper has kept up with.
type mishap struct {
	name   string
	config func(age uint64, c *sim.Config)
	// prepare is called before any record lands. It may return what happens after the last, whose cost then is the one that counts.
	prepare func(s *stage, age int) (last func())
	// beforeEach is called before each visit that follows the past.
	beforeEach func(s *stage, sweeper *visit.Sweeper, landed int)
	// most bounds the old room's visits instead, where a search of a fixed length or the listing's 64 splits don't fit the young one.
	most cost
}

func resyncAt(event uint64) []sim.Life {
	return []sim.Life{{Kind: sim.Resync, Event: event, Replica: 1}}
}

func forget(_ *stage, sweeper *visit.Sweeper, _ int) { sweeper.Release(room) }

func expireHalf(s *stage, _ *visit.Sweeper, landed int) {
	for _, replica := range s.replicas {
		s.Expire(room, replica, history.Pos(landed/2))
	}
}

var mishaps = []mishap{
	{name: "nothing"},
	{name: "the sweeper restarts", beforeEach: forget},
	{name: "a move", config: func(age uint64, c *sim.Config) { c.Lives = resyncAt(age + 100) }},
	{
		name:    "a late tail",
		config:  func(age uint64, c *sim.Config) { c.Lives = resyncAt(age + 100) },
		prepare: func(s *stage, _ int) func() { return s.withhold(1, 5, 0) },
	},
	{
		name:    "a late tail that fills a gap",
		config:  func(age uint64, c *sim.Config) { c.Lives = resyncAt(age + 100) },
		prepare: func(s *stage, _ int) func() { return s.withhold(1, 5, 1) },
	},
	{
		name:    "a gap",
		config:  func(age uint64, c *sim.Config) { c.Lives = resyncAt(age + 100) },
		prepare: func(s *stage, _ int) func() { s.withhold(1, 5, 1); return nil },
	},
	{name: "an old snapshot is restored", config: func(age uint64, c *sim.Config) {
		c.Lives = []sim.Life{{Kind: sim.Rollback, Event: age + 200, Replica: 1, Back: age - 100}}
	}},
	{name: "expiry", most: cost{4000, 30_000, 30_000}, beforeEach: expireHalf},
	{name: "a split", beforeEach: forget, config: func(age uint64, c *sim.Config) {
		c.Faults = []sim.Fault{{Kind: sim.Misapplied, Event: age + 100, Replicas: []int{1}, Key: "cold", Add: true}}
	}},
	{name: "a skip", most: cost{60_000, 25_000, 30_000}, beforeEach: forget, config: func(age uint64, c *sim.Config) {
		c.Faults = []sim.Fault{{Kind: sim.Skipped, Event: age + 100, Replicas: []int{1}, Key: "cold", Add: true}}
	}},
	{name: "a drift", beforeEach: forget, config: func(age uint64, c *sim.Config) {
		c.Faults = []sim.Fault{{Kind: sim.Drift, Event: age + 100, Replicas: []int{1}, Key: "k0", Add: true}}
	}},
	{name: "an old split lasts", beforeEach: forget, config: func(_ uint64, c *sim.Config) {
		c.Faults = []sim.Fault{{Kind: sim.Misapplied, Event: 100, Replicas: []int{1}, Key: "k0", Add: true}}
	}},
	{name: "an old split has healed", beforeEach: forget, config: func(_ uint64, c *sim.Config) {
		c.Faults = []sim.Fault{{Kind: sim.Misapplied, Event: 100, Replicas: []int{1}, Key: "cold", Heal: 50}}
	}},
	{name: "many splits have healed", most: cost{20_000, 100_000, 150_000}, beforeEach: forget, config: func(age uint64, c *sim.Config) {
		c.Faults = []sim.Fault{{Kind: sim.Misapplied, Event: 100, Replicas: []int{1}, Key: "cold", Heal: 50, Every: 400, Times: age / 400}}
	}},
}

// costs returns those of the visits that the mishap falls to, and of a query just before the last.
func (m mishap) costs(t *testing.T, age int) (visits, query cost) {
	config := sim.Config{Events: uint64(age + news), Keys: 32}
	if m.config != nil {
		m.config(uint64(age), &config)
	}
	s := newStage(config)
	var last func()
	if m.prepare != nil {
		last = m.prepare(s, age)
	}
	sweeper := s.sweeper()
	visitAt := func(landed int) {
		if m.beforeEach != nil {
			m.beforeEach(s, sweeper, landed)
		}
		c := s.costOf(func() { sweep(t, sweeper) })
		visits = cost{visits.Records + c.Records, visits.MarksRead + c.MarksRead, visits.MarksWritten + c.MarksWritten}
	}
	s.landThrough(age - news)
	sweep(t, sweeper)
	for landed := age - news*3/4; landed < age+news; landed += news / 4 {
		s.landThrough(landed)
		if visitAt(landed); landed == age {
			visits = cost{}
		}
	}
	if s.landThrough(len(s.logs[0])); last != nil {
		sweep(t, sweeper)
		last()
		visits = cost{}
	}
	query = s.costOf(func() { s.ask(t, verdict.Query{}) })
	visitAt(age + news)
	return visits, query
}

func TestAVisitAndAQueryCostNoMoreAtTenTimesTheAge(t *testing.T) {
	for _, m := range mishaps {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			oldVisits, oldQuery := m.costs(t, old)
			if m.most != (cost{}) {
				if oldVisits.exceeds(m.most) {
					t.Errorf("the visits cost %+v", oldVisits)
				}
				return
			}
			youngVisits, youngQuery := m.costs(t, young)
			if oldVisits.exceeds(youngVisits) || oldQuery.Records > youngQuery.Records*6/5+queryBlocks {
				t.Errorf("the visits' cost grows from %+v to %+v, and a query's from %+v to %+v", youngVisits, oldVisits, youngQuery, oldQuery)
			}
		})
	}
}
