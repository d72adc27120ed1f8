package history

import "time"

// Period is the step in which records expire. Each step costs a node a visit to
// every log, so short ones are few.
func Period(retention time.Duration) time.Duration {
	return max(retention/128, min(retention/4, time.Minute), time.Second).Truncate(time.Second)
}

// Lap is how long a recorder lets a log's records go without a checkpoint, so that
// a node finds one to cut at in each period. Only the cost of expiry depends on it.
func Lap(retention time.Duration) time.Duration { return Period(retention) / 2 }
