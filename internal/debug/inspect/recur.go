package inspect

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// unknowns lists the ranges of a log that may hold states which no search can find.
func (s *search) unknowns(log *timeline.Log) []source.Missing {
	missing := slices.Clone(log.Lacks(log.Expired+1, log.End))
	for _, seal := range log.Seals {
		missing = append(missing, openFrom(log, seal+1, source.Gap))
	}
	if log.Tail == source.Silent { // as it also reads once a roll call has found silence
		for _, pos := range log.Unproved {
			missing = append(missing, openFrom(log, pos, source.Unflushed))
		}
	}
	cutShort := s.room.Window != nil && !s.room.Window.Until.IsZero()
	if log.Tail != source.Closed && log.Tail != source.Live && (log.Tail != source.Excerpt || cutShort) {
		missing = append(missing, scope.Tail(log, 0))
	}
	return missing
}

// unheardPlaces lists where only a roll call rules out a run of a log.
func unheardPlaces(log *timeline.Log) (places []source.Missing) {
	for _, pos := range log.Unproved {
		places = append(places, openFrom(log, pos, source.Unflushed))
	}
	if log.Unwritten() {
		places = append(places, openFrom(log, log.End+1, source.Unflushed))
	}
	return places
}

func openFrom(log *timeline.Log, pos history.Pos, reason source.Reason) source.Missing {
	return source.Missing{Range: source.Range{Replica: log.Replica, From: pos}, Reason: reason}
}

// nearer keeps those of a log's ranges in which one of the hashes may have a place that is nearer than where it was seen.
func (s *search) nearer(hash int, seen sighting, log *timeline.Log, ranges []source.Missing) []source.Missing {
	at := seen.Time.UnixNano()
	if s.hashes[hash].pos != 0 || at == s.moment {
		return nil
	}
	return slices.DeleteFunc(ranges, func(m source.Missing) bool {
		follows := m.From > seen.Pos
		if follows != (at < s.moment) { // it lies on the far side
			return true
		}
		edge := max(m.To+1, m.From) // the record next to it, toward the sighting
		if follows {
			edge = m.From - 1
		}
		record, err := log.At(edge)
		switch {
		case err != nil:
			return false
		case follows:
			return record.Time > s.moment && uint64(record.Time-s.moment) >= seen.distance
		default:
			return record.Time < s.moment && uint64(s.moment-record.Time) >= seen.distance
		}
	})
}
