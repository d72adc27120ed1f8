package spool

import "time"

// A host's clock may be set between its death and the sending of its spool. Within one boot the
// machine's uptime shows by how much, so a spool's file has an attribute with the two clocks' difference.

type clockNote struct {
	offset time.Duration
	boot   string // empty for the present one
}

// NoteClock stores how the owner's clock stands, where the system can. The spool must be Named.
func (s *Spool) NoteClock(now func() time.Time) {
	if offset, known := clockOffset(now); known {
		storeOffset(s.path, offset)
	}
}

// ClockStep returns how far a clock is ahead of the one that the queue's owner had, or zero if that isn't known.
func (q Leftover) ClockStep(now func() time.Time) time.Duration {
	if offset, known := clockOffset(now); known && q.clock.offset != 0 && q.clock.boot == "" && (offset-q.clock.offset).Abs() >= 2*offsetError {
		return offset - q.clock.offset
	}
	return 0
}

// KnowsClock reports whether the owner noted its clock.
func (q Leftover) KnowsClock() bool { return q.clock.offset != 0 }

// EarlierBoot names the boot in which it did, unless that is the present one, and returns how far its clock was ahead of the uptime.
func (q Leftover) EarlierBoot() (id string, offset time.Duration) {
	return q.clock.boot, q.clock.offset
}

// offsetError bounds the error of clockOffset.
const offsetError = 500 * time.Microsecond
