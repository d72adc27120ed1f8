package process

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

func request(event reducer.Event, keys []history.Change) []byte {
	line := canon.AppendText([]byte(`{"id":`), event.ID.String())
	line = appendValue(append(line, `,"payload":`...), event.Payload)
	line = append(line, `,"before":{`...)
	for i, key := range keys {
		if i > 0 {
			line = append(line, ',')
		}
		line = appendValue(append(canon.AppendText(line, key.Key), ':'), key.Before)
	}
	line = append(line, '}')
	if event.Build != "" && event.Build != history.DefaultBuild {
		line = canon.AppendText(append(line, `,"build":`...), event.Build)
	}
	return append(line, "}\n"...)
}

func appendValue(line, value []byte) []byte {
	if len(value) == 0 {
		return append(line, "null"...)
	}
	return append(line, value...)
}

// readAnswer sets After in each key that the answer names, as canonical JSON.
func readAnswer(line []byte, keys []history.Change) error {
	var answer struct {
		After    map[string]json.RawMessage `json:"after"`
		Rejected *string                    `json:"rejected"`
	}
	canonical, err := canon.Append(nil, line)
	if err != nil {
		return private.Hide("its answer is not JSON", fmt.Errorf("%.200q: %w", line, err))
	}
	if json.Unmarshal(canonical, &answer) != nil || (answer.After == nil) == (answer.Rejected == nil) {
		return private.Hide(`its answer has another form: want {"after":{...}}`, fmt.Errorf("%.200q", line))
	}
	if answer.Rejected != nil {
		return private.Hide("it rejects the event", fmt.Errorf("%w: %.200q", reducer.ErrRejected, *answer.Rejected))
	}
	for i := range keys {
		if value, named := answer.After[keys[i].Key]; named {
			if string(value) == "null" {
				value = nil
			}
			keys[i].After = value
			delete(answer.After, keys[i].Key)
		}
	}
	if len(answer.After) > 0 {
		return private.Hide(`it wrote to a key that is not in "before"`, fmt.Errorf("%.200q", slices.Min(slices.Collect(maps.Keys(answer.After)))))
	}
	return nil
}
