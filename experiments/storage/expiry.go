package main

import (
	"fmt"
	"time"

	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/store"
)

// periodGap is longer than a file's period at the default retention.
const periodGap = 3 * time.Hour

// openAfter opens the store as if some periods had passed.
func (r run) openAfter(periods int) (*store.Store, error) {
	now := func() time.Time { return time.Now().Add(time.Duration(periods) * periodGap) }
	return store.Open(store.Options{Dir: r.dir, Now: now})
}

// fillPeriods loads a corpus in equal parts, each into the files of a period of its own.
func (r run) fillPeriods(path string, periods int) error {
	corpus, err := mapFile(path)
	if err != nil {
		return err
	}
	r.speed = 0
	in := field.NewReader(corpus)
	for period := range periods {
		part := in.Rest()
		for len(in.Rest()) > len(corpus)/periods*(periods-1-period) {
			nextPack(&in)
		}
		s, err := r.openAfter(period)
		if err != nil {
			return err
		}
		before := cpu()
		records, _, _, err := r.load(s, field.NewReader(part[:len(part)-len(in.Rest())]))
		if err != nil {
			return err
		}
		if err := s.Close(); err != nil {
			return err
		}
		fmt.Printf("period %d: %d records took %v of CPU\n", period, records, (cpu() - before).Round(time.Millisecond))
	}
	return nil
}

// expirePeriods expires what fillPeriods stored, some periods in each pass, and
// counts the CPU until the index's compactions have ended too.
func (r run) expirePeriods(periods, atOnce int) error {
	s, err := r.openAfter(periods)
	if err != nil {
		return err
	}
	for left := periods - atOnce; left >= 0; left -= atOnce {
		held, before, written := s.Stats().BlockBytes, cpu(), proc("io", "wchar")
		s.SetRetention(time.Duration(left)*periodGap + time.Second)
		for last := time.Duration(0); s.Stats().BlockBytes == held || cpu()-last > 20*time.Millisecond; time.Sleep(200 * time.Millisecond) {
			last = cpu()
		}
		fmt.Printf("freed %d MB with %v of CPU, writing %d MB\n",
			(held-s.Stats().BlockBytes)>>20, (cpu() - before).Round(time.Millisecond), (proc("io", "wchar")-written)>>20)
	}
	return s.Close()
}
