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

// nearerAnywhere is nearer, for all the logs that the hash may be on.
func (s *search) nearerAnywhere(hash int, seen sighting, rangesOf func(*timeline.Log) []source.Missing) (nearer []source.Missing) {
	for _, log := range s.room.Logs {
		if log.Replica == seen.Replica {
			nearer = append(nearer, s.nearer(hash, seen, log, rangesOf(log))...)
		} else if w := s.hashes[hash]; w.pos == 0 && w.mayBeOn(log.Replica) && slices.Contains(s.logs, log) {
			nearer = append(nearer, slices.DeleteFunc(rangesOf(log), func(m source.Missing) bool { return s.distanceTo(log, m) >= seen.distance })...)
		}
	}
	return nearer
}

// distanceTo is the least that a state in a missing range can have, by the records around it.
func (s *search) distanceTo(log *timeline.Log, m source.Missing) uint64 {
	if m.From-1 > log.Expired {
		if before, err := log.At(m.From - 1); err == nil && before.Time > s.moment {
			return uint64(before.Time - s.moment)
		}
	}
	if next := max(m.To+1, m.From); next <= log.End {
		if after, err := log.At(next); err == nil && after.Time < s.moment {
			return uint64(s.moment - after.Time)
		}
	}
	return 0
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
