package cluster

import "time"

// lengtheningLevel is that of the maps which have a Lengthening.
const lengtheningLevel Level = 4

// Lengthening says when a retention was made longer, by the admin's clock. What had expired by then stays so.
type Lengthening struct {
	At   time.Time     `json:"at"`
	From time.Duration `json:"from_ns"`
}

// retainedSince is Map.RetainedSince under the earlier retention. A clock that was ahead only keeps that in force for as much longer.
func (l Lengthening) retainedSince(now time.Time) time.Time {
	if l.At.Before(now) {
		now = l.At
	}
	return now.Add(-l.From)
}

// RetainedSince returns the time before which a record that was saved then has expired by some moment.
func (m *Map) RetainedSince(now time.Time) time.Time {
	since := now.Add(-m.Retention)
	if m.Lengthened.From > 0 && m.Lengthened.retainedSince(now).After(since) {
		return m.Lengthened.retainedSince(now)
	}
	return since
}

// noteLengthening keeps whichever one has let the most expire.
func (m *Map) noteLengthening(before *Map) {
	if m.Level < lengtheningLevel || m.Retention <= before.Retention {
		return
	}
	now := time.Now().UTC().Truncate(time.Millisecond)
	if before.RetainedSince(now).Equal(now.Add(-before.Retention)) {
		m.Lengthened = Lengthening{now, before.Retention}
	}
}
