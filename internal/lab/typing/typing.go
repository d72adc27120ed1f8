// Package typing is a product for benchmarks: a text editor that keeps each
// paragraph under a key, as {"text":"…"}, and whose events are real keystrokes.
//
// [ReadTrace] reads a recording of people's editing, a [Typist] plays it, and [Reducer] replays that.
package typing

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// splice is an event's payload. It counts in bytes.
type splice struct {
	At     int    `json:"at"`
	Delete int    `json:"delete"`
	Insert string `json:"insert"`
	Key    string `json:"key"`
}

func (s splice) apply(text string) string { return text[:s.At] + s.Insert + text[s.At+s.Delete:] }

// Reducer replays a keystroke.
var Reducer = reducer.Func("typing", func(event reducer.Event, state reducer.State) error {
	var s splice
	if err := json.Unmarshal(event.Payload, &s); err != nil {
		return fmt.Errorf("%w: %w", reducer.ErrRejected, err)
	}
	var before struct{ Text string }
	if held := state.Get(s.Key); len(held) > 0 {
		if err := json.Unmarshal(held, &before); err != nil {
			return fmt.Errorf("%w: %w", reducer.ErrRejected, err)
		}
	}
	if s.At < 0 || s.Delete < 0 || s.Delete > len(before.Text)-s.At {
		return fmt.Errorf("%w: the edit lies outside its paragraph", reducer.ErrRejected)
	}
	state.Set(s.Key, valueOf(s.apply(before.Text)))
	return nil
})

func valueOf(text string) []byte {
	return append(appendQuoted(append(make([]byte, 0, len(text)+32), `{"text":`...), text), '}')
}

func appendQuoted(b []byte, text string) []byte {
	b, _ = jsontext.AppendQuote(b, text) // it replaces what isn't UTF-8
	return b
}

// Typist plays a trace round and round, from a random place, into paragraphs of its own.
// So the events of two typists commute.
type Typist struct {
	name        string
	trace       Trace
	first, next int // count strokes, over all laps
	// cipher swaps letters of like frequency. Without it a compressor would find one room's text in another's.
	cipher [256]byte
}

// NewTypist returns one whose keys begin with its name.
func NewTypist(name string, trace Trace, random *rand.Rand) *Typist {
	t := &Typist{name: name, trace: trace, first: random.IntN(len(trace))}
	t.next = t.first
	for i := range t.cipher {
		t.cipher[i] = byte(i)
	}
	for _, alike := range []string{"etao", "inshr", "dlcum", "wfgypb"} {
		for from, to := range random.Perm(len(alike)) {
			t.cipher[alike[from]] = alike[to]
		}
	}
	return t
}

// Next returns the next keystroke's payload and its effect, as canonical JSON.
func (t *Typist) Next() (payload []byte, change history.Change) {
	lap, s := t.next/len(t.trace), t.trace[t.next%len(t.trace)]
	t.next++
	change.Key = t.name + "/" + strconv.Itoa(lap) + "/p" + strconv.Itoa(s.paragraph)
	change.After = valueOf(t.encipher(s.after))
	if s.previous >= 0 && lap*len(t.trace)+s.previous >= t.first {
		change.Before = valueOf(t.encipher(t.trace[s.previous].after))
	} else { // this typist has never touched the paragraph, and pastes it
		s.splice = splice{Insert: s.after}
	}
	payload = appendQuoted(fmt.Appendf(nil, `{"at":%d,"delete":%d,"insert":`, s.At, s.Delete), t.encipher(s.Insert))
	return append(appendQuoted(append(payload, `,"key":`...), change.Key), '}'), change
}

func (t *Typist) encipher(text string) string {
	letters := []byte(text)
	for i, letter := range letters {
		letters[i] = t.cipher[letter]
	}
	return string(letters)
}
