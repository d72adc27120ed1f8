package report

import (
	"bytes"
	"slices"
)

// Reading is one way to explain a split whose event is sure. No record decides between a culprit's readings.
type Reading string

// A culprit's first reading is its kind. These are the others.
const (
	OrDrift       Reading = "drift"        // a drift had taken the assumed keys out of the event's reach, and the event is innocent
	OrReducer     Reading = "reducer"      // the reducer is wrong on this event, and the replicas that outnumber its side are right
	OrDisputed    Reading = "disputed"     // two payloads have one effect, and a replica got the event wrong
	OrUnheardRun  Reading = "unheard_run"  // the load is faithful, and its replica went wrong just before, in a run that wasn't captured
	OrSharedFault Reading = "shared_fault" // the replicas that outvote it all went wrong alike, and it is sound
)

// These are only in an earlier release's cases, since a reading in which nothing went wrong is a refusal.
const (
	OrLateParent Reading = "late_parent" // the replica applied the event after the page's state, in a record that is missing
	OrLateStart  Reading = "late_start"  // a log with no opening restore began with a state that explains it
)

// AddReading notes another way to explain the split.
func (c *Culprit) AddReading(other Reading) {
	if len(c.Readings) == 0 {
		c.Readings = []Reading{Reading(c.Kind)}
	}
	if !slices.Contains(c.Readings, other) {
		c.Readings = append(c.Readings, other)
	}
}

// WeighEvidence gives a misapplied event the other readings that its evidence and its outcomes leave open.
func (c *Culprit) WeighEvidence() {
	if c.Kind != Misapplied {
		return
	}
	c.Readings, c.Assumed = nil, len(c.AssumedKeys()) > 0
	if c.Assumed {
		c.AddReading(OrDrift)
	}
	if with, against := c.Sides(); len(against) > max(len(with), 1) {
		c.AddReading(OrReducer)
	}
}

// AssumedKeys returns the keys whose values the culprit's record doesn't give.
func (c *Culprit) AssumedKeys() (keys []string) {
	for _, value := range c.Evidence.Values {
		if value.Assumed {
			keys = append(keys, value.Key)
		}
	}
	return keys
}

// Sides parts the replicas that applied a misapplied event to the same inputs, by whether they recorded what the reducer gives.
func (c *Culprit) Sides() (withReducer, against []string) {
	for _, result := range c.Outcomes {
		if c.reducerGives(result) {
			withReducer = append(withReducer, result.Replicas...)
		} else {
			against = append(against, result.Replicas...)
		}
	}
	return withReducer, against
}

func (c *Culprit) reducerGives(result Result) bool {
	for _, value := range c.Evidence.Values {
		after, listed := result.After[value.Key]
		if !listed {
			after = value.Before
		}
		if !bytes.Equal(after, value.Expected) {
			return false
		}
	}
	return len(c.Evidence.Values) > 0 || !slices.Contains(result.Replicas, c.Replica)
}
