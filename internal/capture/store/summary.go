package store

import (
	"slices"
	"sort"
	"strings"

	"example.com/splitpoint/history"
)

// Room is what a node durably holds of a room.
type Room struct{ Logs []Log } // in order of replica; none if the room is unknown

// Log is what a node holds of one replica.
type Log struct {
	Replica string
	Runs    []Run // in order of epoch
}

// Run is what a node holds of one writer's turn at a log.
type Run struct {
	Epoch uint64
	Claim []byte // nil if only records have arrived
	Holding

	checkpointed history.Pos
}

// Room returns what is held of a room, at a cost that doesn't grow with its history.
func (s *Store) Room(name string) (Room, error) { return s.RoomIn(new(RoomMemory), name) }

// RoomMemory spares the garbage of callers that ask about every room in turn.
type RoomMemory struct {
	logs    []Log
	runs    []Run
	extents []Extent
}

// RoomIn is Room, with a result that is valid until the memory's next use.
func (s *Store) RoomIn(m *RoomMemory, name string) (Room, error) {
	if err := s.calls.enter(); err != nil {
		return Room{}, err
	}
	defer s.calls.leave()
	if s.options.Erased(name) {
		return Room{}, nil
	}
	s.rooms.reads.Add(1)
	return s.summaryIn(m, name)
}

// Log is Room with one replica's log at most, at a cost that doesn't grow with the others.
func (s *Store) Log(name, replica string) (Room, error) { return s.LogSince(name, replica, 0) }

// LogSince is Log without the runs before an epoch, which cost nothing either.
func (s *Store) LogSince(name, replica string, epoch uint64) (Room, error) {
	return s.partOf(name, func(r *room) Room { return r.log(replica, epoch) })
}

func (s *Store) partOf(name string, part func(*room) Room) (Room, error) {
	if err := s.calls.enter(); err != nil {
		return Room{}, err
	}
	defer s.calls.leave()
	if s.options.Erased(name) {
		return Room{}, nil
	}
	return s.readPart(name, part)
}

func (s *Store) logOf(name, replica string, since uint64) (Room, error) {
	return s.readPart(name, func(r *room) Room { return r.log(replica, since) })
}

// runOf returns one run, or the zero Run, at a cost that doesn't grow with the others.
func (s *Store) runOf(id RunID) (Run, error) {
	held, err := s.readPart(id.Room, func(r *room) Room {
		if i, found := r.find(id.Replica, id.Epoch); found {
			return new(RoomMemory).summarize(r.runs[i : i+1])
		}
		return Room{}
	})
	return held.run(id), err
}

func (s *Store) readPart(name string, part func(*room) Room) (_ Room, err error) {
	r := s.rooms.resident(name, false)
	if r == nil {
		r = new(room)
		if r.runs, _, err = loadRuns(s.index, name); err != nil || len(r.runs) < crowd {
			return part(r), err
		}
		if r, err = s.rooms.lock(name); err != nil { // its other logs are likely to be asked for too
			return Room{}, err
		}
	}
	defer r.mu.Unlock()
	return part(r), nil
}

func (r *room) log(replica string, since uint64) Room {
	return new(RoomMemory).summarize(r.runsSince(replica, since))
}

func (r *room) runsSince(replica string, epoch uint64) []run {
	first, _ := r.find(replica, epoch)
	runs := r.runs[first:]
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].replica != replica })]
}

func (s *Store) summary(name string) (Room, error) { return s.summaryIn(new(RoomMemory), name) }

func (s *Store) summaryIn(m *RoomMemory, name string) (Room, error) {
	if r := s.rooms.resident(name, false); r != nil {
		defer r.mu.Unlock()
		return m.summarize(r.runs), nil
	}
	runs, _, err := loadRuns(s.index, name)
	return m.summarize(runs), err
}

func (m *RoomMemory) summarize(runs []run) Room {
	return m.summarizePart(runs, func(r *run) *Holding { return &r.held })
}

func (m *RoomMemory) summarizePart(runs []run, part func(*run) *Holding) Room {
	m.logs, m.runs, m.extents = slices.Grow(m.logs[:0], min(len(runs), 5)), slices.Grow(m.runs[:0], len(runs)), slices.Grow(m.extents[:0], len(runs))
	for i, first := 0, 0; i < len(runs); i++ {
		r := &runs[i]
		shown := part(r)
		held := Holding{Expired: shown.Expired, Damaged: slices.Clone(shown.Damaged), Lapsed: shown.Lapsed}
		if start := len(m.extents); len(shown.Extents) > 0 {
			m.extents = append(m.extents, shown.Extents...)
			held.Extents = slices.Clip(m.extents[start:])
		}
		m.runs = append(m.runs, Run{Epoch: r.epoch, Claim: r.claim, Holding: held, checkpointed: r.checkpointed})
		if i+1 == len(runs) || runs[i+1].replica != r.replica {
			m.logs, first = append(m.logs, Log{Replica: r.replica, Runs: slices.Clip(m.runs[first:])}), i+1
		}
	}
	return Room{Logs: m.logs}
}

// runs returns a replica's runs.
func (r Room) runs(replica string) []Run {
	if i, found := slices.BinarySearchFunc(r.Logs, replica, func(l Log, name string) int { return strings.Compare(l.Replica, name) }); found {
		return r.Logs[i].Runs
	}
	return nil
}

// run returns one run, or the zero Run.
func (r Room) run(id RunID) Run {
	for _, run := range r.runs(id.Replica) {
		if run.Epoch == id.Epoch {
			return run
		}
	}
	return Run{}
}

// Run returns one run, or the zero Run.
func (r Room) Run(replica string, epoch uint64) Run {
	return r.run(RunID{Replica: replica, Epoch: epoch})
}
