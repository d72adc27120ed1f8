package compare

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// soundSet has the fingerprints of records that the reducer has lately reproduced. It forgets one when another
// takes its slot, which costs only a replay. So replicas share replays even where their positions lie far apart.
type soundSet []atomic.Uint64

// newSoundSet returns one for a room's records. That of a small room stays in a core's cache.
func newSoundSet(records int64) soundSet {
	const mostBits = 20
	return make(soundSet, 1<<min(bits.Len64(uint64(2*records)), mostBits))
}

func (s soundSet) slot(mark uint64) *atomic.Uint64 { return &s[mark&uint64(len(s)-1)] }
func (s soundSet) add(mark uint64)                 { s.slot(mark).Store(mark) }
func (s soundSet) has(mark uint64) bool            { return s.slot(mark).Load() == mark }

// fingerprint covers all that a replay is given or is held to. Each part seeds the hash of the next.
func fingerprint(seed uint64, r *history.Record) uint64 {
	sum := xxh3.HashStringSeed(r.ID.Origin, seed+r.ID.Seq)
	sum = xxh3.HashSeed(r.Payload, xxh3.HashStringSeed(r.MarkedBuild(), sum))
	for _, c := range r.Changes {
		sum = xxh3.HashSeed(c.After, xxh3.HashSeed(c.Before, xxh3.HashStringSeed(c.Key, sum)))
	}
	return cmp.Or(sum, 1) // an empty slot has zero
}

// doubt is a record that the screen hasn't cleared.
type doubt struct {
	pos history.Pos
	id  history.ID
	// wants is what its replay has asked for, if it has had one.
	wants replay.Wants
	// missed says that it has had one, which needed nothing more and didn't give the record.
	missed bool
}

// screen is the timeline.Digest of one segment of a log. It clears the records that need no context to be found sound.
type screen struct {
	*examination
	log      *timeline.Log
	length   history.Pos
	replayer *replay.Replayer
	doubts   []doubt           // in order, once it is closed
	failed   map[string]uint64 // by origin, the number of an event that is likely to be found to differ
	firsts   []history.Pos     // of the events that are the query's first of their kinds
	failure  error

	unreplayed []*history.Record
	seats      [replay.Seats]timeline.Entry
}

// counts reports whether a record is one of those that the query compares.
func (q *Query) counts(r *history.Record) bool {
	return r.Kind == history.Event && (q.Build == "" || r.Build() == q.Build)
}

func (s *screen) Add(records []*history.Record) {
	s.unreplayed = s.unreplayed[:0]
	counted := 0
	for _, r := range records {
		if !s.counts(r) {
			continue
		}
		if counted++; s.sound.has(fingerprint(s.seed, r)) || s.found.hasEarlier(r.ID) {
			continue
		}
		if s.kinds != nil && r.Changed() && s.kinds.isNew(r.Payload) {
			s.firsts = append(s.firsts, r.Pos)
		}
		if r.Whole() { // its state is worked out from the records before it
			s.suspect(r)
		} else {
			s.unreplayed = append(s.unreplayed, r)
		}
	}
	s.records.Add(int64(counted))
	s.replayer.Together(len(s.unreplayed), s.replay)
	clear(s.unreplayed)
}

func (s *screen) replay(replayer *replay.Replayer, seat, task int) {
	if s.failure != nil {
		return
	}
	r := s.unreplayed[task]
	if seq, known := s.failed[r.ID.Origin]; known && seq < r.ID.Seq { // it is replayed only if that one is cleared after all
		s.suspect(r)
		return
	}
	s.seats[seat] = timeline.Entry{Record: r}
	result, err := replayAlone(replayer, &s.seats[seat])
	if errors.Is(err, replay.ErrLacksKey) {
		s.suspect(r)
		return
	}
	verdict := result.Verdict()
	if s.failure = cmp.Or(s.failure, err); verdict == replay.Right {
		s.sound.add(fingerprint(s.seed, r))
		return
	}
	s.doubts = append(s.doubts, doubt{r.Pos, ownID(r.ID), result.Wants(), !result.Asks() && !result.IsGuess()})
	if verdict == replay.Wrong && r.Changed() {
		s.failed[ownID(r.ID).Origin] = r.ID.Seq
	}
}

// replayAlone gives an event only what its record has.
func replayAlone(replayer *replay.Replayer, e *timeline.Entry) (replay.Result, error) {
	result, err := replayer.Run(e, replay.Before(e))
	if err == nil && listsAllKeys(e.Record) {
		return replayer.Fetch(result, foundBy(e.Record))
	}
	return result, err
}

func (s *screen) suspect(r *history.Record) {
	s.doubts = append(s.doubts, doubt{pos: r.Pos, id: ownID(r.ID)})
}

func (s *screen) Close() {
	s.examination.replayer.Count(s.replayer.Calls())
	slices.SortFunc(s.doubts, func(x, y doubt) int { return cmp.Compare(x.pos, y.pos) })
}

func (s *screen) Deliver() (more bool, _ error) {
	if s.failure != nil {
		return false, s.failure
	}
	err := s.decide(s.log, s.doubts)
	if err == nil {
		err = s.repeat(s.log, s.firsts)
	}
	s.noteRead(s.length)
	return true, err
}
