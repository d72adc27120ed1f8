package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/objects"
)

// LoadedShare is how much of its time a room is loaded.
const LoadedShare = 0.8

const (
	fewestReplicas, mostReplicas = 3, 5

	deliveryTime   = 25 * time.Millisecond  // from an event's own replica to the others
	longestSleep   = 500 * time.Millisecond // so a room sees this soon what has become of its servers
	longestBacklog = time.Second            // older events are never made, so a machine that is too small shows in the rate
)

// slot is a rank in the Zipf law. It runs one room at a time, and a new one when that is retired.
type slot struct {
	day  *day
	rank int
	rate float64 // records a second

	mu    sync.Mutex
	timer *time.Timer
	rooms int // so far
	room  *room
}

func startSlot(d *day, rank int, rate float64) *slot {
	s := &slot{day: d, rank: rank, rate: rate}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room = s.newRoom()
	// The day finds each room at some point of its round of sessions.
	r, now := s.room, time.Now()
	r.loadAt = now.Add(between(r.random, 0, d.WarmUp/2))
	if r.random.Float64() > LoadedShare {
		r.loadAt = r.loadAt.Add(between(r.random, 0, r.idleTime()))
	} else {
		r.stay = between(r.random, 0, r.stay)
	}
	s.timer = time.AfterFunc(r.loadAt.Sub(now), func() { s.visit((*room).step) })
	return s
}

// visit does something in the slot's room, and sets the time of its next step.
func (s *slot) visit(do func(*room)) {
	s.day.world.RLock()
	defer s.day.world.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.day.over {
		return
	}
	s.room.now = time.Now()
	do(s.room)
	s.count()
	if s.room.retired {
		s.room = s.newRoom()
	}
	s.timer.Reset(s.room.sleep())
}

// count adds the records of the room's last step to the day's.
func (s *slot) count() {
	s.day.records.Add(s.room.uncounted)
	s.room.uncounted = 0
}

// room is a room of the product. Its slot's lock guards it.
type room struct {
	*truth
	day       *day
	slot      *slot
	random    *rand.Rand
	generator *objects.Generator
	now       time.Time // of this step
	size      int

	replicas []*replica // none while it is unloaded
	stored   holding    // the snapshot in the product's database
	bus      bus
	ends     map[string]history.Pos // of the logs, were no record lost
	atCut    map[string]history.Pos // where each log came to the events that it ends with

	stay                               time.Duration // of the next session
	loadAt, unloadAt, eventAt, storeAt time.Time
	lastMembers                        []string // when it was last unloaded

	incident  incident
	questions int   // that await their answers
	uncounted int64 // records of this step
	retired   bool
}

// newRoom makes a room that is older than capture: all that is left of its past is a snapshot.
func (s *slot) newRoom() *room {
	s.rooms++
	d := s.day
	random := d.random(uint64(s.rooms)<<32 | uint64(s.rank))
	t := &truth{
		Room:         fmt.Sprintf("%s%d.%d", d.prefix, s.rank, s.rooms),
		FollowsGuide: random.IntN(5) > 0, PodNames: random.IntN(2) == 0, ListsStates: random.IntN(2) == 0, OwnHashes: random.IntN(2) == 0,
	}
	d.truths.Store(t.Room, sharedTruth{t, &s.mu})
	r := &room{
		truth: t, day: d, slot: s, random: random, generator: bench.Values{Small: d.Small, Keys: d.Keys}.NewGenerator(random),
		size: fewestReplicas + random.IntN(mostReplicas-fewestReplicas+1), ends: map[string]history.Pos{}, atCut: map[string]history.Pos{},
	}
	r.stay = r.sessionTime()
	r.stored.state = make(map[string][]byte, d.Keys)
	for key := range d.Keys {
		r.stored.set(objects.Key(key), r.generator.Value(key))
	}
	for client := range clients {
		r.stored.vector[client] = 1 + random.Uint64N(5000)
	}
	r.bus.sent = r.stored.vector
	return r
}

func (r *room) sessionTime() time.Duration {
	return between(r.random, r.day.Session/4, r.day.Session*7/4)
}

func (r *room) idleTime() time.Duration {
	return time.Duration(float64(r.sessionTime()) * (1 - LoadedShare) / LoadedShare)
}

func (r *room) loaded() bool { return len(r.replicas) > 0 }

// sleep returns how long the room has nothing to do.
func (r *room) sleep() time.Duration {
	switch {
	case !r.loaded() && r.day.quiet:
		return time.Hour
	case !r.loaded():
		return time.Until(r.loadAt)
	case r.bus.delivered < r.bus.end():
		return deliveryTime
	}
	sleep := longestSleep
	if !r.day.quiet {
		sleep = min(sleep, time.Until(r.eventAt))
	}
	for _, c := range r.replicas {
		if c.Loaded.IsZero() {
			sleep = min(sleep, time.Until(c.readyAt))
		}
	}
	return max(sleep, deliveryTime)
}

// step does all that has become due.
func (r *room) step() {
	if !r.loaded() {
		r.wake()
		return
	}
	r.followServers()
	r.deliver()
	r.followIncident()
	if r.day.quiet {
		return
	}
	running := r.running()
	if r.mayUnload(running) {
		r.unload()
		return
	}
	if len(running) > 0 && r.now.After(r.storeAt) {
		r.store(pick(r.random, running))
		pick(r.random, running).check()
	}
	if dropped := r.now.Sub(r.eventAt) - longestBacklog; dropped > 0 {
		r.day.unmade.Add(int64(math.Ceil(dropped.Seconds() * r.slot.rate / LoadedShare)))
		r.eventAt = r.now.Add(-longestBacklog)
	}
	for ; !r.eventAt.After(r.now); r.eventAt = r.day.after(r.eventAt, r.eventGap()) {
		if len(running) > 0 {
			pick(r.random, running).act(r.generator.Edits()...)
		}
	}
}

// eventGap draws the time to the next event. A quarter come with the last, so that quiet rooms have concurrent ones too.
func (r *room) eventGap() time.Duration {
	const together = 0.25
	if r.random.Float64() < together {
		return 0
	}
	events := r.slot.rate / float64(r.size) / LoadedShare
	seconds := r.random.ExpFloat64() / events / (1 - together)
	return time.Duration(min(seconds, 1e6) * float64(time.Second))
}

// wake loads the room if that is due. Half of those that a sick server holds
// make way for new ones, or in the end every room would have lost a log.
func (r *room) wake() {
	if r.day.quiet || r.now.Before(r.loadAt) {
		return
	}
	if r.touched(period{r.now, r.now}) && r.random.IntN(2) == 0 {
		r.retired = true
		return
	}
	for seat := range r.size {
		r.replicas = append(r.replicas, r.place(seat, r.stored))
	}
	r.day.roomLoads.Add(1)
	r.beginSession(between(r.random, 0, 2*r.day.StoreEvery))
	r.followServers()
}

// beginSession plans the first event and snapshot of a room that has just been placed, and its unloading.
func (r *room) beginSession(firstStore time.Duration) {
	r.unloadAt, r.stay = r.after(r.stay), r.sessionTime()
	r.eventAt, r.storeAt = r.after(r.eventGap()), r.after(firstStore)
}

func (r *room) after(span time.Duration) time.Time { return r.day.after(r.now, span) }

// mayUnload reports whether the session is over. A room with an incident stays until on-call is done with it.
func (r *room) mayUnload(running []*replica) bool {
	switch {
	case len(running) < r.size:
		return false
	case r.Fault != nil && !r.Fault.InStorm:
		return r.incident.stage == over && r.questions == 0
	default:
		return r.now.After(r.unloadAt)
	}
}

func (r *room) unload() {
	r.lastMembers = r.members()
	for _, seat := range r.random.Perm(r.size) {
		r.stored = r.replicas[seat].unload()
	}
	r.bus.forget(r.stored.next)
	r.replicas, r.loadAt = nil, r.after(r.idleTime())
	r.retired = r.Fault != nil
}

// followServers moves the replicas whose servers are leaving or dead.
func (r *room) followServers() {
	for seat, c := range r.replicas {
		switch {
		case c.server.state == ended:
			c.Died = r.now
			r.replicas[seat] = r.place(seat, r.stored)
		case c.server.state == draining && c.running():
			r.replicas[seat] = r.place(seat, c.unload())
		}
	}
	r.proceed()
}

// proceed tells each replica who the members are, and lets it finish loading.
func (r *room) proceed() {
	members := r.members()
	for _, c := range r.replicas {
		if c.server.awake() {
			c.proceed(members)
		}
	}
}

func (r *room) place(seat int, snapshot holding) *replica {
	return r.placeOn(r.freeServer(), seat, snapshot)
}

// freeServer picks one that has no replica of the room.
func (r *room) freeServer() *server {
	s := pick(r.random, r.day.servers)
	for s.state != serving || slices.ContainsFunc(r.replicas, func(c *replica) bool { return c.Pod == s.pod }) {
		s = pick(r.random, r.day.servers)
	}
	return s
}

// placeOn has a replica begin to load a snapshot. One load in ten takes seconds.
func (r *room) placeOn(s *server, seat int, snapshot holding) *replica {
	name := "replica-" + string(rune('a'+seat))
	if r.PodNames {
		name = s.pod
		if r.day.began.IsZero() && r.Old { // a few servers stand for all that the past had
			name = fmt.Sprintf("%s.%d", s.pod, len(r.Runs))
		}
	}
	takes := between(r.random, 0, 200*time.Millisecond)
	if r.random.IntN(10) == 0 {
		takes = between(r.random, time.Second, 4*time.Second)
	}
	stay := &run{Replica: name, Pod: s.pod, Placed: r.now, Chart: &s.chart}
	r.Runs = append(r.Runs, stay)
	s.replicas.Add(1)
	r.day.loads.Add(1)
	return &replica{run: stay, holding: snapshot.clone(), room: r, server: s, readyAt: r.now.Add(takes), opensEarly: r.random.IntN(2) == 0}
}

func (r *room) members() []string {
	names := make([]string, len(r.replicas))
	for seat, c := range r.replicas {
		names[seat] = c.Replica
	}
	return names
}

func (r *room) running() []*replica {
	return slices.DeleteFunc(slices.Clone(r.replicas), func(c *replica) bool { return !c.running() })
}

// deliver brings every running replica up to date.
func (r *room) deliver() {
	for _, c := range r.replicas {
		if c.running() {
			c.catchUp(r.bus.end())
		}
	}
	r.bus.markDelivered()
}

// store saves a replica's snapshot in the product's database.
func (r *room) store(from *replica) {
	r.stored, r.storeAt = from.snapshot(), r.after(between(r.random, r.day.StoreEvery/2, r.day.StoreEvery*3/2))
	needed := r.stored.next
	for _, c := range r.replicas {
		needed = min(needed, c.next)
	}
	r.bus.forget(needed)
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
