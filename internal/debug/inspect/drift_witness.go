package inspect

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
)

// A state hash is a sum over the keys, so no drift of one key makes up for a change in another. If some key that has
// never drifted holds another value than where a hash was found, the hash hasn't come back. Such a key is a witness.
// The first few that change on either side of the place nearly always do for all that lies beyond.

const (
	witnessKeys   = 24      // on each side
	witnessedSpan = 1 << 11 // records that are read there, which takes the search past the place's own block
)

// witnessesClear reports whether a hash has no other place that counts, in the log where it was found.
func (d *driftSearch) witnessesClear(log *timeline.Log, w *wanted) bool {
	place, index := w.nearest[0], d.guide.Index(log)
	if place.Pos == 0 || place.Replica != log.Replica {
		return false
	}
	if held, err := log.ProgressAt(place.Pos); err != nil || held.Blind || held.State != *w.ours {
		return false
	}
	known := index.LedgerOf(nil, log.End)
	if known == nil || slices.ContainsFunc(known.Drifts, func(drift lookup.Drift) bool { return drift.Kind != history.Event }) { // that may be of any key
		return false
	}
	first, last, err := d.inReach(log, w)
	if err != nil || place.Pos < first || last < place.Pos {
		return false
	}
	near := history.Interval{From: max(first, place.Pos-min(place.Pos, witnessedSpan)), To: min(last, place.Pos+witnessedSpan)}
	earlier, clearBefore := d.witnesses(w, index, known, log.Backward(near.From, place.Pos), history.Interval{From: first, To: near.From - 1}, true)
	later, clearAfter := d.witnesses(w, index, known, log.Scan(place.Pos+1, near.To), history.Interval{From: near.To + 1, To: last}, false)
	if !clearBefore || !clearAfter {
		return false
	}
	keys := slices.Concat(earlier, later)
	ledger := index.LedgerOf(keys, log.End)
	return ledger != nil && !slices.ContainsFunc(keys, ledger.HasDriftOf)
}

// inReach returns a range with all the records whose times are within the reach of a hash that was found.
func (s *search) inReach(log *timeline.Log, w *wanted) (first, last history.Pos, err error) {
	const decades = 1 << 60 // nanoseconds
	switch reach := s.reach(w); {
	case reach != math.MaxUint64 && s.moment == math.MaxInt64:
		first, err = log.SeekTime(w.nearest[0].Time)
		return first, log.End, err
	case reach > decades:
		return log.Expired + 1, log.End, nil
	default:
		moment := time.Unix(0, s.moment)
		first, err = log.SeekTime(moment.Add(-time.Duration(reach)))
		if err != nil {
			return 0, 0, err
		}
		last, err = log.LastBy(moment.Add(time.Duration(reach)))
		return first, last, err
	}
}

// witnesses follows some keys through the records that lead away from a hash's place. It reports whether one of
// them differs at each of those that would count, and one stays so through a range beyond.
func (d *driftSearch) witnesses(w *wanted, index *lookup.Reader, known *lookup.Ledger, records iter.Seq2[*timeline.Entry, error], beyond history.Interval, backward bool) (keys []string, cleared bool) {
	moved, uses := map[string]history.StateHash{}, map[string]int{}
	var sum history.StateHash
	for e, err := range records {
		if err != nil || e.Whole() || e.Kind != history.Event && len(e.Changes) > 0 {
			return nil, false
		}
		after := sum // going backward, a record's own state is the one before it is undone
		for _, c := range e.Changes {
			if uses[c.Key] > 0 || len(uses) < witnessKeys && !known.HasDriftOf(c.Key) {
				moved[c.Key], sum = moved[c.Key].Replace(c.Key, c.Before, c.After), sum.Replace(c.Key, c.Before, c.After)
				uses[c.Key]++
			}
		}
		if !backward {
			after = sum
		}
		if after == (history.StateHash{}) && d.wouldCount(w, e) {
			return nil, false
		}
	}
	keys = slices.SortedFunc(maps.Keys(uses), func(x, y string) int { return uses[x] - uses[y] })
	stays := func(key string) bool {
		return moved[key] != history.StateHash{} && index.Spares(key, beyond.From, beyond.To)
	}
	return keys, beyond.From > beyond.To || slices.ContainsFunc(keys, stays)
}
