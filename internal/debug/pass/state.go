package pass

import (
	"errors"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// State is all that a pass carries from one round to the next.
type State struct {
	Tally
	lanes     []*lane
	pairs     map[[2]uint32]*pairing
	retired   *history.Cut    // the events that no lane is expected to get any more: those that ended lanes had heard of, or blind ones have lost
	differing map[string]bool // the keys that some lane holds
	// misdated is a wrongGuess once a drift has been put down to an earlier check. Reading goes on, so that a round goes back once for all.
	misdated error
	pageLane uint32 // the ID of the lane that stayed at a life's Page. Only a query has one, so it isn't stored.
}

// Tally is the part of a state that is stored as it is.
type Tally struct {
	// Version is that of the newest link that the state may rest on.
	Version uint64
	// Closed has the incidents that have healed, or whose lanes have ended. The owner may move them elsewhere.
	Closed []*judge.Incident
	// Done has, for each replica, the positions of the lives that no lane reads any more, from their Base.
	Done   map[string]history.Positions
	NextID uint32
	Blind  []history.Place // the roots that had lost events when their lanes began
	Holed  []HoledCut      // of the ended lanes that had skipped events
	// Gauges has the first check or restore of each lane that began in a running room.
	Gauges []history.Place
	// Ignored has the events that changed nothing in a lane that began in a running room, though the reducer applies them, and
	// that it may have had before. Only a replica's first of each origin is kept, which is an ancestor of the others.
	Ignored []IgnoredEvent `cbor:",omitempty"`
	// Unreplayed has, for each replica, a span with all its records that needed a replay, and of which that said nothing. It is never changed in place.
	Unreplayed map[string]history.Interval `cbor:",omitempty"`
	// Unrecorded is the encoded cut of the events that skips were placed without, as no log held them.
	Unrecorded []byte
	// Each of Loans is a lane, and the records that told it what it has skipped or when it drifted. A query without all of those mustn't know that.
	Loans [][]history.Place

	Records       int64
	Examined      int64 // events
	Tried, Failed int64 // records that the screen replayed, and that the reducer didn't give
}

// IgnoredEvent is a record that either misapplied its event, or rightly dropped a redelivery.
type IgnoredEvent struct {
	ID history.ID
	At history.Place
}

// HoledCut is the encoded cut of a lane that ended at some place.
type HoledCut struct {
	At  history.Place
	Cut []byte
}

// NewState returns the state before any record.
func NewState(origins *history.Origins) *State {
	return &State{Tally: Tally{Done: map[string]history.Positions{}}, pairs: map[[2]uint32]*pairing{}, retired: history.NewCut(origins), differing: map[string]bool{}}
}

// Clone returns an independent copy, which must be bound before it reads on.
func (s *State) Clone() *State {
	clone := &State{Tally: s.Tally, pairs: map[[2]uint32]*pairing{}, retired: s.retired, pageLane: s.pageLane, differing: maps.Clone(s.differing)}
	clone.Closed, clone.Loans, clone.Done = slices.Clip(s.Closed), slices.Clip(s.Loans), maps.Clone(s.Done)
	for _, l := range s.lanes {
		clone.lanes = append(clone.lanes, l.clone())
	}
	for id, pair := range s.pairs {
		clone.pairs[id] = &pairing{Pair: *pair.Clone(), Lanes: pair.Lanes}
	}
	return clone
}

func (s *State) finish(l *lane) {
	s.Done[l.At.Replica] = slices.Clone(s.Done[l.At.Replica]).Add(l.Begun, l.At.Pos)
}

// finished says whether a life was read, and through where in its log.
func (s *State) finished(life *lineage.Life) (history.Pos, bool) {
	span, done := s.Done[life.Begins.Replica].Find(life.Base)
	return span.To, done
}

// Passed returns the records that lanes have read, by replica.
func (s *State) Passed() map[string]history.Positions {
	read := make(map[string]history.Positions, len(s.Done)+len(s.lanes))
	maps.Copy(read, s.Done)
	for _, l := range s.lanes {
		read[l.At.Replica] = slices.Clone(read[l.At.Replica]).Add(l.Begun, l.At.Pos)
	}
	return read
}

// Compared returns a test for the records that have been compared with every other lane's.
func (s *State) Compared() func(history.Place) bool {
	read, waiting := s.Passed(), map[history.Place]bool{}
	for _, l := range s.lanes {
		for _, step := range l.Steps {
			waiting[step.At] = true
		}
	}
	return func(at history.Place) bool {
		return read[at.Replica].Has(at.Pos) && !waiting[at]
	}
}

// Lanes lists the last record that each lane has read.
func (s *State) Lanes() []history.Place {
	places := make([]history.Place, len(s.lanes))
	for i, l := range s.lanes {
		places[i] = l.At
	}
	return places
}

// Retired returns the events that the lanes which have ended had heard of. The caller must not change it.
func (s *State) Retired() *history.Cut { return s.retired }

// Reach counts the events of the lane that has the most.
func (s *State) Reach() (reach uint64) {
	for _, l := range s.lanes {
		reach = max(reach, l.Size)
	}
	return reach
}

// Pending counts the steps that wait for a match.
func (s *State) Pending() (steps int) {
	for _, l := range s.lanes {
		steps += len(l.Steps)
	}
	return steps
}

// Weight is about what the state costs to copy or to store, in steps.
func (s *State) Weight() int {
	if len(s.lanes) == 0 {
		return 0
	}
	weight := s.Pending() + len(s.lanes)*(len(s.differing)+s.lanes[0].Cut.Weight()/16)
	for _, pair := range s.pairs {
		for _, incident := range pair.Incidents {
			weight += 2 * len(incident.Splits)
		}
	}
	return weight
}

// Stir sums up what has been found, so that it changes whenever that may have.
// Suspense says that the steps which wait may show more, if the room ended here.
func (s *State) Stir() (stir uint64, suspense bool) {
	stir = uint64(len(s.Closed)) << 24
	for _, pair := range s.pairs {
		for _, incident := range pair.Incidents {
			stir += uint64(len(incident.Splits))
		}
	}
	for _, l := range s.lanes {
		stir, suspense = stir+uint64(len(l.Hidden)), suspense || len(l.Steps)+len(l.Owns) > 0
	}
	return stir, suspense
}

// Read counts the records that the pass has taken.
func (s *State) Read() int64 { return s.Records }

// Oldest returns the first step that waits on each lane.
func (s *State) Oldest() (oldest []history.Place) {
	for _, l := range s.lanes {
		if len(l.Steps) > 0 {
			oldest = append(oldest, l.Steps[0].At)
		}
	}
	return oldest
}

// Stored is a state in a form that needs no table of origins.
type Stored struct {
	Tally
	Lanes   []storedLane
	Pairs   []*pairing
	Retired []byte
}

type storedLane struct {
	Progress           progress
	Lineage            *judge.Lineage
	Owns               []judge.Own
	Steps              []storedStep
	Cut, Lost, Skipped []byte
	Stale              []byte
	Heard              map[string][]mention
}

type storedStep struct {
	_       struct{} `cbor:",toarray"`
	Kind    judge.StepKind
	Origin  string
	Seq, N  uint64
	Replica string
	Pos     history.Pos
	Payload uint64
	Uses    []judge.Use
	// A step that outlasts thinning is judged by every query, which shouldn't have to read or replay it.
	Thinned *judge.Thinned
	Sound   bool
	Record  *history.Record
}

// Store returns the state's stored form, which shares memory with it.
func (s *State) Store() *Stored {
	origins := s.retired.Origins()
	stored := &Stored{Tally: s.Tally, Pairs: slices.Collect(maps.Values(s.pairs)), Retired: s.retired.Bytes()}
	for _, l := range s.lanes {
		lane := storedLane{Progress: l.progress, Lineage: l.Lineage, Owns: l.Owns, Cut: l.Cut.Bytes(), Skipped: l.skipped.Bytes(), Stale: l.Stale.Bytes(), Heard: map[string][]mention{}}
		if l.Lost != nil {
			lane.Lost = l.Lost.Bytes()
		}
		for origin, mentions := range l.heard {
			lane.Heard[origins.ID(history.Dot{Origin: origin}).Origin] = mentions
		}
		for _, step := range l.Steps {
			lane.Steps = append(lane.Steps, storedStep{Kind: step.Kind, Seq: step.Dot.Seq, N: step.N, Replica: step.At.Replica, Pos: step.At.Pos, Payload: step.Payload, Uses: step.Uses})
			last := &lane.Steps[len(lane.Steps)-1]
			if step.Dot.Seq != 0 {
				last.Origin = origins.ID(step.Dot).Origin
			}
			if last.Thinned, last.Sound = step.Thinned, step.Sound && settled(step); settled(step) && step.Entry != nil && step.Entry.Rounding == canon.Printed {
				last.Record = step.Entry.Record
			}
		}
		stored.Lanes = append(stored.Lanes, lane)
	}
	return stored
}

// Incidents lists the closed incidents, and then the open ones.
func (stored *Stored) Incidents() []*judge.Incident {
	incidents := slices.Clip(stored.Closed)
	for _, pair := range stored.Pairs {
		if pair != nil {
			incidents = append(incidents, pair.Incidents...)
		}
	}
	return incidents
}

// IsWhole reports whether a state that has been decoded has all its parts.
func (stored *Stored) IsWhole() bool {
	return stored != nil && !slices.Contains(stored.Pairs, nil) && !slices.ContainsFunc(stored.Lanes, func(l storedLane) bool { return l.Lineage == nil })
}

// Load is the inverse of Store, and shares memory with the stored form.
func (stored *Stored) Load(origins *history.Origins) (*State, error) {
	if !stored.IsWhole() {
		return nil, errors.New("a part of the state is missing")
	}
	s := NewState(origins)
	var failed error
	read := func(encoded []byte) *history.Cut {
		cut, err := history.ReadCut(origins, encoded)
		failed = errors.Join(failed, err)
		return cut
	}
	if s.Tally, s.retired = stored.Tally, read(stored.Retired); s.Done == nil {
		s.Done = map[string]history.Positions{}
	}
	for _, pair := range stored.Pairs {
		s.pairs[pair.id()] = pair
	}
	for _, from := range stored.Lanes {
		l := &lane{Side: judge.Side{Owns: from.Owns, Lineage: from.Lineage}, progress: from.Progress, skipped: read(from.Skipped), heard: map[uint32][]mention{}, owned: len(from.Steps)}
		if l.Cut, l.Stale = read(from.Cut), read(from.Stale); from.Lost != nil {
			l.Lost = read(from.Lost)
		}
		for origin, mentions := range from.Heard {
			l.heard[origins.Dot(history.ID{Origin: origin}).Origin] = mentions
		}
		for _, step := range from.Steps {
			loaded := &judge.Step{Kind: step.Kind, N: step.N, At: history.Place{Replica: step.Replica, Pos: step.Pos}, Payload: step.Payload, Uses: step.Uses, Thinned: step.Thinned, Sound: step.Sound}
			if step.Record != nil {
				loaded.Entry = new(timeline.Numberer).Number(origins, step.Record)
			}
			if l.Steps = append(l.Steps, loaded); step.Seq != 0 {
				loaded.Dot = origins.Dot(history.ID{Origin: step.Origin, Seq: step.Seq})
			}
		}
		for key := range l.Held {
			s.differing[key] = true
		}
		s.lanes = append(s.lanes, l)
	}
	return s, failed
}

// Lasting lists the records that showed up to some number of the witnessed splits whose damage some lanes still have.
func (s *State) Lasting(most int) (shown []history.Place) {
	for _, pair := range s.pairs {
		for _, incident := range pair.Incidents {
			for _, split := range incident.Splits {
				if len(shown) == most {
					return shown
				} else if split.Witnessed && !incident.MayHaveHealed() {
					shown = append(shown, split.Shown())
				}
			}
		}
	}
	return shown
}

// Frontier lists, for each lane, the last record before the first event that waits for a match.
func (s *State) Frontier() []history.Place {
	places := s.Lanes()
	for i, l := range s.lanes {
		if j := slices.IndexFunc(l.Steps, func(step *judge.Step) bool { return !step.Floats() }); j >= 0 {
			places[i] = history.Place{Replica: l.Steps[j].At.Replica, Pos: max(l.Steps[j].At.Pos, 1) - 1}
		}
	}
	return places
}
