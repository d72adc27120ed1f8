// Package tap writes down each answer that the debugger gives in a test, so that lab/sameanswers can compare
// two commits by all the questions that tests ask. It does nothing unless it is built with the tag "tap".
package tap

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
)

// The variables that a tapped test reads.
const (
	FileVariable    = "SPLITPOINT_TAP"     // the file that gets a line for each note
	WithoutVariable = "SPLITPOINT_WITHOUT" // the premise to switch off
)

// Line is one note.
type Line struct {
	Kind   string
	Answer any
	Error  string `json:",omitempty"`
}

// The kinds of note that are no answer. Each has a premise's name.
const (
	Premise = "premise" // the gate has it
	Refusal = "refusal" // it has refused a split
)

var file = sync.OnceValues(func() (*os.File, error) {
	return os.OpenFile(os.Getenv(FileVariable), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
})

// Note writes down an answer of some kind, or the error in its place.
func Note(kind string, answer any, failure error) {
	if !On {
		return
	}
	line := Line{Kind: kind, Answer: answer}
	if failure != nil {
		line.Error = failure.Error()
	}
	out, err := file()
	if err == nil {
		err = json.NewEncoder(out).Encode(line)
	}
	if err != nil {
		panic(fmt.Errorf("noting an answer in $%s: %w", FileVariable, err))
	}
}
