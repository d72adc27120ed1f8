package faultsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/recorder"
)

// liveRoom makes up its events as the schedule goes, so that a fault can put a split into the very
// records that it endangers. Its two replicas use only the recorder's public calls, and may leave
// the positions to it. It is guarded by world.mu.
type liveRoom struct {
	*world
	name     string
	random   *rand.Rand
	replicas []*replica
	events   uint64 // all come from one origin, and set one register each
	bug      *bug
	sequel   sequel
}

// bug is an event that one replica misapplies.
type bug struct {
	event   uint64
	replica *replica
	lasts   bool // otherwise a later event erases it, and only its own record shows it
}

// sequel is what a replica does when its recorder has been started again.
type sequel string

const (
	goOn        sequel = "goes on"
	onlyOpen    sequel = "only opens its log"
	onlyMembers sequel = "only lists the members"
)

const (
	origin  = "o"
	hotKeys = 4
)

var liveReplicas = []string{"a", "b"}

// replica applies its room's events whenever its server is up.
type replica struct {
	room      *liveRoom
	name      string
	automatic bool // its records give no positions
	stopped   bool // it applies no more events
	server    *server

	state   map[string][]byte
	applied uint64
	log     *recorder.Log
	runs    []*liveRun
	records []*liveRecord
}

// liveRun is one opening of a replica's log.
type liveRun struct {
	server  *server
	process *process
	records []*liveRecord
	closed  bool
	settled time.Time // when all of it was known to be saved, with its close or the end of its spool
	lost    time.Time // when its spool was lost, if that came first
	endless bool      // its spool was lost with its recorder, and it had not closed
}

// liveRecord is an event or a restore that a recorder has accepted.
type liveRecord struct {
	run            *liveRun
	pos            history.Pos // its place among all that the replica recorded
	event          uint64      // zero in a restore
	state          history.StateHash
	offered, acked time.Time
}

func (r *replica) String() string { return r.room.name + "/" + r.name }

func (w *world) addLiveRoom(name string) *liveRoom {
	room := &liveRoom{world: w, name: name, random: w.randomFor(name), sequel: goOn}
	server := oneOf(room.random, w.servers...)
	for _, name := range liveReplicas {
		r := &replica{room: room, name: name, automatic: room.random.IntN(2) == 0, server: server, state: map[string][]byte{}}
		room.replicas = append(room.replicas, r)
		w.detail("%v is on %s, with automatic positions: %v", r, server.name, r.automatic)
		if room.random.IntN(4) == 0 {
			server = oneOf(room.random, w.servers...)
		}
	}
	w.liveRooms = append(w.liveRooms, room)
	return room
}

// liveOn returns the replicas that are on a server.
func (w *world) liveOn(s *server) (found []*replica) {
	for _, room := range w.liveRooms {
		found = append(found, slices.DeleteFunc(slices.Clone(room.replicas), func(r *replica) bool { return r.server != s })...)
	}
	return found
}

// advance has so many more events happen.
func (room *liveRoom) advance(events int) {
	room.events += uint64(events)
	for _, r := range room.replicas {
		r.catchUp()
	}
}

func (r *replica) catchUp() {
	if r.stopped || r.server.recorder == nil || (r.log == nil && !r.resume()) {
		return
	}
	for r.applied < r.room.events && r.log != nil {
		r.apply(r.applied + 1)
	}
}

func (r *replica) open(members ...string) bool {
	var err error
	if r.log, err = r.server.recorder.Log(r.room.name, r.name, members...); err != nil {
		r.room.violate(liveness, "%s can't open %v: %v", r.server.name, r, err)
		return false
	}
	run, first := &liveRun{server: r.server, process: r.server.running}, history.Pos(0)
	r.runs = append(r.runs, run)
	r.server.onSaved[r.log] = func(pos history.Pos) {
		r.room.detail("%s has saved %v up to %d", run.server.name, r, pos)
		if len(run.records) == 0 {
			return
		}
		// Where an automatic run begins is the cluster's business. Its first acknowledgement covers at least one record.
		if !r.automatic {
			first = run.records[0].pos
		} else if first == 0 {
			first = pos
		}
		if pos >= first {
			acknowledge(run.records[:min(int(pos-first)+1, len(run.records))])
		}
	}
	return true
}

func acknowledge(records []*liveRecord) {
	for _, record := range records {
		if record.acked.IsZero() {
			record.acked = time.Now()
		}
	}
}

// resume opens the log, and says what state the replica goes on from. One that gives positions needn't.
func (r *replica) resume() bool {
	if r.open(liveReplicas...) && r.applied > 0 && (r.automatic || r.room.random.IntN(2) == 0) {
		at := restoreTime(time.Now(), history.Pos(len(r.records)+1))
		r.recorded(0, r.log.Restore(&recorder.State{Pos: r.nextPos(), Cut: map[string]uint64{origin: r.applied}, Values: r.state, Time: at}))
	}
	return r.log != nil
}

// restoreTime tells two restores of one state apart.
func restoreTime(offered time.Time, pos history.Pos) time.Time {
	return offered.Add(time.Duration(pos))
}

func (r *replica) nextPos() history.Pos {
	if r.automatic {
		return 0
	}
	return history.Pos(len(r.records) + 1)
}

func (r *replica) apply(event uint64) {
	key, value := fmt.Sprint("k", event%hotKeys), event
	if bug := r.room.bug; bug != nil && bug.event == event {
		if bug.lasts {
			key = "bug"
		}
		if bug.replica == r {
			value = 0
		}
	}
	id := history.ID{Origin: origin, Seq: event}
	change := history.Change{Key: key, Before: r.state[key], After: fmt.Appendf(nil, `{"id":"%v","ts":%d,"value":%d}`, id, event, value)}
	r.state[key], r.applied = change.After, event
	r.recorded(event, r.log.Append(&recorder.Event{
		Pos: r.nextPos(), ID: id, Changes: []history.Change{change},
		Payload: fmt.Appendf(nil, `{"op":"set","key":%q,"value":%d,"ts":%[2]d}`, key, event),
	}))
}

// recorded notes what the replica has just given its recorder.
func (r *replica) recorded(event uint64, err error) {
	run := r.runs[len(r.runs)-1]
	record := &liveRecord{run: run, pos: history.Pos(len(r.records) + 1), event: event, offered: time.Now()}
	for key, value := range maps.All(r.state) {
		record.state = record.state.Add(history.KeyHash(key, value))
	}
	r.records, run.records = append(r.records, record), append(run.records, record)
	if err != nil {
		r.room.violate(liveness, "%s turns away record %d of %v, which has no other writer: %v", r.server.name, record.pos, r, err)
		r.log = nil
	}
}

func (r *replica) close() {
	if r.log != nil {
		r.room.detail("%s closes %v after %d records", r.server.name, r, len(r.records))
		r.runs[len(r.runs)-1].closed, r.log = r.log.Close() == nil, nil
	}
}

// move closes the log and goes on elsewhere at once, as a server that hands a room over does.
func (r *replica) move(to *server) {
	r.room.note("%v moves from %s to %s after %d records", r, r.server.name, to.name, len(r.records))
	r.close()
	r.server = to
	r.catchUp()
}

// restarted follows the start of a new recorder on the replica's server.
func (r *replica) restarted() {
	if len(r.runs) > 0 && r.runs[len(r.runs)-1].closed && r.stopped {
		return
	}
	r.room.note("%v %s, after %d records", r, r.room.sequel, len(r.records))
	switch r.stopped = r.stopped || (r.room.sequel != goOn && r.applied > 0); {
	case !r.stopped:
		r.catchUp()
	case r.room.sequel == onlyOpen:
		r.open()
	default:
		r.open(liveReplicas...)
	}
}

// runsOn returns the runs whose records a server's spool holds, or has held.
func (w *world) runsOn(s *server) (runs []*liveRun) {
	for _, room := range w.liveRooms {
		for _, r := range room.replicas {
			runs = append(runs, r.runs...)
		}
	}
	return slices.DeleteFunc(runs, func(run *liveRun) bool { return run.server != s || !run.lost.IsZero() || !run.settled.IsZero() })
}

// flushed returns a function to call if a Flush that begins now succeeds.
func (s *server) flushed() (succeeded func()) {
	var records []*liveRecord
	var ended []*liveRun
	for _, run := range s.runsOn(s) {
		if records = append(records, run.records...); run.closed || run.process != s.running {
			ended = append(ended, run)
		}
	}
	return func() {
		acknowledge(records)
		for _, run := range ended {
			run.settled = time.Now()
		}
	}
}
