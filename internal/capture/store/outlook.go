package store

import (
	"cmp"
	"time"
)

// Outlook says how full a disk is, and will be.
type Outlook struct {
	Held int64 // bytes of blocks and of the index
	Left int64 // bytes that it may still take
	// Growth is the bytes that it will gain until expiry keeps up. It is zero until an hour of traffic shows that.
	Growth int64
	// Inflow is the bytes a second that it takes. It is zero until an hour of traffic, or a retention, shows that.
	Inflow int64
	// FullIn is when it will be full, at the last day's traffic. It is zero if expiry will keep up.
	FullIn time.Duration
}

// Outlook reports false if the disk doesn't say how much room it has.
func (s *Store) Outlook(retention time.Duration) (Outlook, bool) {
	stats := s.Stats()
	left, known := s.space.Left()
	files, now := s.shelf.list(), s.Now()
	outlook := Outlook{Held: stats.BlockBytes + stats.IndexBytes, Left: left, FullIn: fullIn(files, left, now, retention)}
	rate, measured := inflow(files, now, retention)
	if measured >= min(time.Hour, retention.Truncate(time.Second)) {
		outlook.Inflow = int64(rate)
	}
	if measured >= time.Hour {
		outlook.Growth = max(int64(rate*retention.Seconds())-stats.BlockBytes, 0)
	}
	return outlook, known
}

// fullIn takes the files in order of age. Each frees its bytes a retention after its period's end.
func fullIn(files []blockFile, left int64, now time.Time, retention time.Duration) time.Duration {
	rate, _ := inflow(files, now, retention)
	if rate == 0 {
		return 0
	}
	lasts := func() float64 { return float64(left) / rate }
	for _, f := range files {
		freedIn := float64(f.id.period-now.Unix()) + retention.Seconds()
		if lasts() < freedIn {
			return max(time.Duration(lasts())*time.Second, time.Second)
		}
		left += f.size
	}
	return 0
}

// inflow returns the bytes a second that have arrived in about the last day, or in as long as there are any.
// It goes by when blocks first arrived in the cluster, so neither a restart nor a refill misleads it.
func inflow(files []blockFile, at time.Time, retention time.Duration) (rate float64, measured time.Duration) {
	const leastSeconds = 60 // a first burst is no rate
	now, seconds := at.Unix(), int64(min(retention, 24*time.Hour).Seconds())
	var bytes int64
	since := now - min(seconds, leastSeconds)
	for _, f := range files {
		if f.id.period <= now-seconds {
			since = min(since, now-seconds)
			continue
		}
		bytes += f.size - f.waste
		since = min(since, cmp.Or(f.earliest, now-seconds))
	}
	return float64(max(bytes, 0)) / float64(max(now-since, 1)), time.Duration(now-since) * time.Second
}
