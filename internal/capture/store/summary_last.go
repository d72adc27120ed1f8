package store

import (
	"math/bits"
	"slices"

	"example.com/splitpoint/history"
)

const (
	// longLog is the number of runs above which LogToOpen leaves out the earlier ones.
	longLog = 16
	// fewEmptyRuns may follow the last one with records. More are shown with the whole log, so that an opening calls them spent.
	fewEmptyRuns = 4
)

// LogToOpen is Log, or for a log of many runs LogSince an epoch, which it then returns too. That is of the last run with records,
// if it has got further than all before it. A node that keeps only the log's claims may instead leave out all but the newest.
// It keeps the room in memory, since a claim follows.
func (s *Store) LogToOpen(name, replica string, keepsRecords bool) (log Room, since uint64, _ error) {
	if err := s.calls.enter(); err != nil {
		return Room{}, 0, err
	}
	defer s.calls.leave()
	if s.options.Erased(name) {
		return Room{}, 0, nil
	}
	r, err := s.rooms.lock(name)
	if err != nil {
		return Room{}, 0, err
	}
	defer r.mu.Unlock()
	switch runs := r.runsSince(replica, 0); {
	case len(runs) <= longLog:
	case !keepsRecords:
		since = runs[len(runs)-1].epoch
	case !isDueForReview(runs):
		since = furthestEpoch(runs)
	}
	return r.log(replica, since), since, nil
}

// isDueForReview reports whether an opening should see all of a log's runs, and so find the spent ones: half have expired. Those
// that never closed aren't spent even then, so the more runs there are, the fewer openings look.
func isDueForReview(runs []run) bool {
	every := 1 << bits.Len(uint(len(runs)/(4*longLog)))
	return runs[len(runs)/2].held.Expired > 0 && len(runs)%every == 0
}

// furthestEpoch returns that of the last run with records, or zero if it doesn't stand for those before it.
func furthestEpoch(runs []run) uint64 {
	for i := len(runs) - 1; i >= len(runs)-1-fewEmptyRuns; i-- {
		if last := runs[i].held.last(); last != nil {
			if slices.ContainsFunc(runs[:i], func(earlier run) bool { return earlier.reach() > last.To }) {
				break
			}
			return runs[i].epoch
		}
	}
	return 0
}

// reach is the last position that a run has or had.
func (r *run) reach() history.Pos {
	if last := r.held.last(); last != nil {
		return last.To
	}
	return r.held.Expired
}
