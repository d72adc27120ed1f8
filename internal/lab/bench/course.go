package bench

import "time"

// The stages that every sender goes through, in order.
const (
	SetUpStage    = "set-up"
	WarmUpStage   = "warm-up"
	TrafficStage  = "traffic"
	DrainStage    = "drain"
	ReadBackStage = "read-back"
)

// Course is a sender's run by the wall clock, so that it can be laid beside other machines' and cut into phases.
type Course struct {
	Began  time.Time   `json:"began"`
	Stages []Stage     `json:"stages"`
	Acks   []AckSecond `json:"acks"`
}

// Stage is a part of a run that has ended.
type Stage struct {
	Name string    `json:"name"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// End adds a stage, from the end of the last one until now.
func (c *Course) End(name string) {
	from := c.Began
	if len(c.Stages) > 0 {
		from = c.Stages[len(c.Stages)-1].To
	}
	c.Stages = append(c.Stages, Stage{name, from, time.Now()})
}

// AckSecond is how long the records that were due in one second waited to be saved.
type AckSecond struct {
	From time.Time `json:"from"`
	// Waits counts the records by their milliseconds, rounded up. Unlike percentiles, it can be added to other senders'.
	Waits map[int64]int64 `json:"waits"`
}

// BySecond sums up what is known so far. A record that is still unsaved counts with its wait until now.
func (a *Acks) BySecond() (seconds []AckSecond) {
	t := a.timer
	t.mu.Lock()
	defer t.mu.Unlock()
	note := func(s *sample, until time.Duration) {
		second := int(max(0, s.due) / time.Second)
		for len(seconds) <= second {
			seconds = append(seconds, AckSecond{t.start.Add(time.Duration(len(seconds)) * time.Second), map[int64]int64{}})
		}
		seconds[second].Waits[roundUp((until - s.due + time.Millisecond - 1).Milliseconds())] += s.records
	}
	for i := range t.saved {
		note(&t.saved[i], t.saved[i].saved)
	}
	for i := range t.pending {
		note(&t.pending[i], t.now())
	}
	return seconds
}

// roundUp keeps five bits, and so adds under 7%.
func roundUp(n int64) int64 {
	step := int64(1)
	for n >= 32*step {
		step *= 2
	}
	return (n + step - 1) / step * step
}
