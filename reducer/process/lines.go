package process

import (
	"bytes"
	"encoding/json"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

func appendRequest(line []byte, event reducer.Event, keys []history.Change) []byte {
	line = append(appendEvent(line, event), `,"before":{`...)
	for i, key := range keys {
		if i > 0 {
			line = append(line, ',')
		}
		line = appendValue(append(canon.AppendText(line, key.Key), ':'), key.Before)
	}
	return endRequest(append(line, '}'), event.Build)
}

// appendEvent leaves the object open.
func appendEvent(line []byte, event reducer.Event) []byte {
	line = canon.AppendText(append(line, `{"id":`...), event.ID.Padded(event.IDDigits))
	payload := event.Payload
	// A command that knows nothing of late rejections still gets a payload of its own kind.
	if event.Caveats().Has(history.RejectedEarlier) && canon.IsObject(payload) && canon.IsObject(canon.Member(payload, "read")) {
		line, payload = appendValue(append(line, `,"read":`...), canon.Member(payload, "read")), canon.Member(payload, "rejected")
	}
	return appendValue(append(line, `,"payload":`...), payload)
}

func endRequest(line []byte, build string) []byte {
	if build != "" && build != history.DefaultBuild {
		line = canon.AppendText(append(line, `,"build":`...), build)
	}
	return append(line, "}\n"...)
}

func appendValue(line, value []byte) []byte {
	if len(value) == 0 {
		return append(line, "null"...)
	}
	return canon.AppendSpeltOut(line, value)
}

// reach is an event's Beyond, Reached, Confined, Unwatched, Ordered, Threw, Deferred, OwnKeys and Others: what a caller asks about how far an answer holds.
type reach struct {
	beyond, reached, confined, unwatched, ordered, threw, deferred, ownKeys *bool
	others                                                                  *[]string
	isExact                                                                 bool // the answer's decimals must not be rounded
}

func reachOf(event reducer.Event) reach {
	return reach{event.Beyond, event.Reached, event.Confined, event.Unwatched, event.Ordered, event.Threw, event.Deferred, event.OwnKeys, event.Others, event.Exact}
}

// readAnswer sets After in each key that the answer names, as canonical JSON. It sets the flags that are asked for.
func (c *child) readAnswer(line []byte, keys []history.Change, asked reach) error {
	form := canon.Usual
	if asked.isExact {
		form = canon.Exact
	}
	answer, err := form.Value(line)
	if err != nil {
		return private.Hide("its answer is not JSON", fmt.Errorf("%.200q: %w", line, err))
	}
	said := readMembers(answer)
	c.holds = said.holds
	if asked.threw != nil {
		*asked.threw = said.threw
	}
	if asked.deferred != nil {
		*asked.deferred = said.deferred
	}
	switch after, rejected := said.after, said.rejected; {
	case canon.IsText(rejected) && canon.IsNull(after):
		return private.Hide("it rejects the event", fmt.Errorf("%w: %.200q", reducer.ErrRejected, canon.Text(rejected)))
	case canon.IsObject(after) && canon.IsNull(rejected):
		others, written := readAfter(after, keys)
		if len(keys) > 0 && keys[0].Key == history.WholeKey {
			keepOrder(line, &keys[0])
		}
		beyond := written || said.beyond
		if asked.reached != nil {
			*asked.reached = beyond || len(others) > 0 || said.reached
		}
		if asked.others != nil {
			*asked.others = others
		}
		if asked.beyond != nil {
			*asked.beyond = beyond
		}
		if asked.confined != nil {
			*asked.confined = !beyond && said.confined
		}
		if asked.unwatched != nil {
			*asked.unwatched = said.unwatched
		}
		if asked.ownKeys != nil {
			*asked.ownKeys = said.ownKeys
		}
		if asked.ordered != nil {
			*asked.ordered = true
		}
		return nil
	}
	return private.Hide(`its answer has another form: want {"after":{...}}`, fmt.Errorf("%.200q", line))
}

// members are those of an answer.
type members struct {
	after, rejected                                                       []byte
	holds, threw, deferred, beyond, reached, confined, unwatched, ownKeys bool
}

func readMembers(answer []byte) (m members) {
	for name, value := range canon.Members(answer) {
		switch isTrue := string(value) == "true"; string(name) {
		case "after":
			m.after = value
		case "rejected":
			m.rejected = value
		case "holds":
			m.holds = isTrue
		case "threw":
			m.threw = isTrue
		case "deferred":
			m.deferred = isTrue
		case "beyond":
			m.beyond = isTrue
		case "reached":
			m.reached = isTrue
		case "confined":
			m.confined = isTrue
		case "own_keys":
			m.ownKeys = isTrue
		case "unwatched":
			m.unwatched = isTrue
		}
	}
	return m
}

// readAfter returns the other keys that the answer names, and reports whether it gives one a value.
func readAfter(after []byte, keys []history.Change) (others []string, written bool) {
	asked := make(map[string]*history.Change, len(keys))
	for i := range keys {
		asked[keys[i].Key] = &keys[i]
	}
	for name, value := range canon.Members(after) {
		if canon.IsNull(value) {
			value = nil
		}
		if key := asked[string(name)]; key != nil {
			key.After = value
		} else {
			others, written = append(others, string(name)), written || value != nil
		}
	}
	return others, written
}

// keepOrder leaves a whole state's fields as the answer has them, since its hash or a later event may go by their order.
func keepOrder(line []byte, state *history.Change) {
	var answer struct{ After map[string]json.RawMessage }
	hasFields := !canon.IsText(state.After) && bytes.IndexByte(state.After, '{') >= 0
	var text bytes.Buffer
	if hasFields && json.Unmarshal(line, &answer) == nil && json.Compact(&text, answer.After[state.Key]) == nil {
		state.After = text.Bytes()
	}
}
