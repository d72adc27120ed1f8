package source

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/splitpoint/history"
)

// WriteOff is a position of a log before which a run may be lost: that of a recorder
// which was sealed, or whose successor found no spool, and which no node had heard of that run.
type WriteOff struct {
	Pos       history.Pos `json:"pos"`
	Recorders []string    `json:"recorders,omitempty"`
	// Restored says that several nodes were emptied or put back from copies, and may have lost a run that was saved there.
	Restored bool `json:"restored,omitempty"`
	// Hidden comes with that, where it is only for a Restart that Hides. An absent node would have the run.
	Hidden bool `json:"hidden,omitempty"`
}

// Err says what is known of its recorders.
func (w WriteOff) Err() error {
	if w.Restored {
		return Restart{Hides: w.Hidden}.Loss()
	}
	return NameRecorders(errWrittenOff, w.Recorders)
}

// Reason is why a run there would be missing.
func (w WriteOff) Reason() Reason {
	if w.Hidden {
		return Unavailable
	}
	return Gap
}

// Loss says why a head with this Restart has an Undone.
func (r Restart) Loss() error {
	if r.Hides {
		return ErrUnconfirmed
	}
	return ErrRestored
}

// ErrUnconfirmed is the Err of a place that is Hidden.
var ErrUnconfirmed = errors.New("a node has restarted while another is down, and can't prove that its disk wasn't rolled back")

// ErrRestored is the Err of a place that is Restored.
var ErrRestored = errors.New("several nodes were lost, emptied or put back from copies, so records that were saved may be lost")

var errWrittenOff = errors.New("a recorder is sealed or has lost its spool, and may have held records that no node has heard of")

// SameWriteOffs reports whether two lists have the same places.
func SameWriteOffs(x, y []WriteOff) bool {
	return slices.EqualFunc(x, y, func(a, b WriteOff) bool { return a.Pos == b.Pos && a.Restored == b.Restored && a.Hidden == b.Hidden })
}

// RecordersError is an error about some recorders, with their names.
type RecordersError struct {
	Err       error
	Recorders []string
}

func (e *RecordersError) Error() string { return e.Err.Error() }
func (e *RecordersError) Unwrap() error { return e.Err }

// NameRecorders has an error, unless it is nil, name the recorders that it is about.
func NameRecorders(err error, names []string) error {
	if err == nil || len(names) == 0 {
		return err
	}
	names = SomeRecorders(names)
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, strconv.Quote(name))
	}
	return &RecordersError{fmt.Errorf("%w (%s)", err, strings.Join(quoted, ", ")), names}
}

// RecordersOf returns the names that an error has, if any.
func RecordersOf(err error) []string {
	if named, is := errors.AsType[*RecordersError](err); is {
		return named.Recorders
	}
	return nil
}

// MostRecorders is how many an answer names in one place.
const MostRecorders = 8

// SomeRecorders returns the first MostRecorders of some names, in order and each once.
func SomeRecorders(names []string) []string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return names[:min(len(names), MostRecorders)]
}
