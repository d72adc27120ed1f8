package splitpoint_test

import (
	"encoding/json"
	"fmt"
	"strconv"

	"example.com/splitpoint"
	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// highScore keeps, under each key, the highest score that an event has carried.
type highScore struct{}

func (highScore) Name() string { return "high-score 1" }

func (highScore) Apply(event reducer.Event, keys []history.Change) error {
	var score int64
	if err := json.Unmarshal(event.Payload, &score); err != nil {
		return fmt.Errorf("%w: %w", reducer.ErrRejected, err)
	}
	for i, key := range keys {
		var best int64
		if json.Unmarshal(key.Before, &best) != nil || score > best {
			keys[i].After = strconv.AppendInt(nil, score, 10)
		}
	}
	return nil
}

// This is the whole of a team's main function.
func ExampleMain() {
	splitpoint.Main(highScore{})
}
