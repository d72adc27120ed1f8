package collate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/timeline"
)

// Track is the part of a log that a lane may read: the records after Base, through Stop. It has no restore and no gap.
type Track struct {
	Log        *timeline.Log
	Base, Stop history.Pos
	// Holes are the events that the lane's lineage has gone on without. Its log's cut has those that a restore has claimed since.
	Holes *history.Cut
}

// Standing is where a log stands at some position, beside others.
type Standing struct {
	*history.Progress
	Had     *history.Cut           // the log's cut, without the track's Holes
	Applied []*timeline.Entry      // the run-up's new events
	Others  []*timeline.Entry      // its repeats and checks
	Waiting []*timeline.Entry      // those of Applied that are in no match of all the logs
	Tied    map[string]history.Pos // the last of the others to lack a key that another log's record of its event has
}

// runUpEvent is what the logs' run-ups have of an event.
type runUpEvent struct {
	keys    []string // of any record
	lanes   int
	blocked bool
}

// Stand works out what waits at some positions, from checkpoints and a run-up of so many records on each track.
// It reports false if that may go back further, or if anything can't be read.
func Stand(tracks []Track, at Positions, runUp history.Pos) (stands []Standing, ok bool) {
	stands = make([]Standing, len(tracks))
	lanes := []int{0, 1, 2, 3, 4, 5, 6, 7}[:len(tracks)]
	_ = wait.Each(lanes, func(i int) error { // one that fails has no Progress
		stands[i] = tracks[i].runUp(at[i], runUp)
		return nil
	})
	if slices.ContainsFunc(stands, func(s Standing) bool { return s.Progress == nil }) {
		return nil, false
	}
	s := standings{stands: stands, events: make(map[history.Dot]int32, len(stands[0].Applied)), common: stands[0].Cut.Filled()}
	for i := range stands {
		s.common = s.common.Intersect(stands[i].Cut.Filled())
		s.list(stands[i].Applied)
	}
	for blocked := -1; blocked < s.blocked; {
		blocked = s.blocked
		for i := range stands {
			if !s.findWaiting(i) {
				return nil, false
			}
		}
	}
	return stands, true
}

// runUp returns the zero value unless the last records before a position are events, and others that state nothing new.
func (t *Track) runUp(pos, length history.Pos) Standing {
	from := max(pos-min(pos, length), t.Base)
	progress, err := t.Log.ProgressAt(from)
	if err != nil {
		return Standing{}
	}
	entries, err := t.Log.Range(from+1, pos)
	if err != nil {
		return Standing{}
	}
	applied := entries[:0]
	var others []*timeline.Entry
	for _, e := range entries {
		state, isNew := progress.State, e.Kind == history.Event && !progress.Cut.Has(e.Dot)
		if e.Kind == history.Restore || e.Whole() || e.Advance(progress) != nil {
			return Standing{}
		}
		if isNew {
			applied = append(applied, e)
		} else if state != progress.State {
			return Standing{}
		} else {
			others = append(others, e)
		}
	}
	return Standing{Progress: progress, Had: progress.Cut.Without(t.Holes), Applied: applied, Others: others}
}

// standings is Stand at work.
type standings struct {
	stands  []Standing
	common  *history.Cut
	events  map[history.Dot]int32
	all     []runUpEvent
	numbers [][]int32 // for each lane, those of its Applied
	blocked int
}

func (s *standings) list(applied []*timeline.Entry) {
	numbers := make([]int32, len(applied))
	for i, e := range applied {
		number, known := s.events[e.Dot]
		if !known {
			number, s.all = int32(len(s.all)), append(s.all, runUpEvent{})
			s.events[e.Dot] = number
		}
		event := &s.all[number]
		numbers[i], event.lanes = number, event.lanes+1
		if slices.EqualFunc(event.keys, e.Changes, func(key string, c history.Change) bool { return key == c.Key }) {
			continue
		}
		for _, c := range e.Changes {
			event.keys = append(event.keys, c.Key)
		}
		slices.Sort(event.keys)
		event.keys = slices.Compact(event.keys)
	}
	s.numbers = append(s.numbers, numbers)
}

// findWaiting blocks a lane's events that another lacks, and those that follow a blocked one on a key.
// It reports false if some record that waits may lie before a run-up.
func (s *standings) findWaiting(lane int) bool {
	stand, held, lacked := &s.stands[lane], map[string]bool{}, uint64(0)
	stand.Waiting, stand.Tied = stand.Waiting[:0], map[string]history.Pos{}
	for i, e := range stand.Applied {
		event := &s.all[s.numbers[lane][i]]
		follows := len(held) > 0 && slices.ContainsFunc(event.keys, func(key string) bool { return held[key] })
		if !s.common.Has(e.Dot) {
			lacked++
		} else if !event.blocked && !follows {
			stand.noteTies(e, event.keys)
			continue
		}
		if s.reaching(e.Dot) != event.lanes { // some log skipped it, or had it before its run-up
			return false
		}
		for _, key := range event.keys {
			held[key] = true
		}
		if !event.blocked {
			event.blocked, s.blocked = true, s.blocked+1
		}
		stand.Waiting = append(stand.Waiting, e)
	}
	return lacked == stand.Cut.CountOutside(s.common)
}

func (s *standings) reaching(dot history.Dot) (lanes int) {
	for i := range s.stands {
		if s.stands[i].Cut.Reaches(dot) {
			lanes++
		}
	}
	return lanes
}

func (s *Standing) noteTies(e *timeline.Entry, keys []string) {
	for i := 0; i < len(keys) && len(keys) > len(e.Changes); i++ {
		if e.Change(keys[i]) == nil {
			s.Tied[keys[i]] = e.Pos
		}
	}
}
