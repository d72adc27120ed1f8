package spool

import "time"

// A host's clock may be set between its death and the sending of its spool. Within one boot the
// machine's uptime shows by how much, so a spool's file has an attribute with the two clocks' difference.

// NoteClock stores how the owner's clock stands, where the system can. The spool must be Named.
func (s *Spool) NoteClock(now func() time.Time) {
	if offset, known := clockOffset(now); known {
		storeOffset(s.path, offset)
	}
}

// ClockStep returns how far a clock is ahead of the one that the queue's owner had, or zero if that isn't known.
func (q Leftover) ClockStep(now func() time.Time) time.Duration {
	if offset, known := clockOffset(now); known && q.offset != 0 && (offset-q.offset).Abs() >= 2*offsetError {
		return offset - q.offset
	}
	return 0
}

// KnowsClock reports whether the owner's clock can be compared with ours.
func (q Leftover) KnowsClock() bool { return q.offset != 0 }

// offsetError bounds the error of clockOffset.
const offsetError = 500 * time.Microsecond
