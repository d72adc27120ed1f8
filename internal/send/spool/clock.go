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

// ClockStep returns how far a clock is ahead of the one that the queue's owner had, if that is known.
func (q Leftover) ClockStep(now func() time.Time) (step time.Duration, known bool) {
	if q.offset == 0 {
		return 0, false
	}
	offset, known := clockOffset(now)
	if step = offset - q.offset; step.Abs() < offsetError*2 {
		step = 0
	}
	return step, known
}

// offsetError bounds the error of clockOffset.
const offsetError = 500 * time.Microsecond
