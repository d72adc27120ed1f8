package sweep

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Reducers has each for the rooms with some prefix, of which the longest counts. There must be one for "".
type Reducers map[string]reducer.Reducer

func (r Reducers) prefixOf(room string) (longest string) {
	for prefix := range r {
		if len(prefix) > len(longest) && strings.HasPrefix(room, prefix) {
			longest = prefix
		}
	}
	return longest
}

// Examiner visits each room with its own reducer.
type Examiner struct {
	Name string // of its reducers

	unaided  *visit.Sweeper // has no reducer and stores nothing, which leaves its work to be done again with the reducer
	reducers Reducers
	sweepers map[string]*visit.Sweeper
}

// NewExaminer returns one whose reducers share memoryBytes, as in visit.Sweeper.
func NewExaminer(src source.Source, writer source.MarkWriter, reducers Reducers, memoryBytes uint64) *Examiner {
	e := &Examiner{Name: reducers[""].Name(), unaided: visit.NewSweeper(src, nil, noReducer{}), reducers: reducers, sweepers: map[string]*visit.Sweeper{}}
	e.unaided.MemoryBytes = memoryBytes / uint64(len(reducers))
	for _, prefix := range slices.Sorted(maps.Keys(reducers)) {
		e.sweepers[prefix] = visit.NewSweeper(src, writer, reducers[prefix])
		e.sweepers[prefix].MemoryBytes = memoryBytes / uint64(len(reducers))
		if prefix != "" {
			e.Name += fmt.Sprintf(", %q for rooms %q", reducers[prefix].Name(), prefix)
		}
	}
	return e
}

// Visit is for Options.Visit. Where the reducer fails, it returns the splits
// that the records alone show with the error, since the event that breaks a
// reducer is often the one that split the room.
func (e *Examiner) Visit(ctx context.Context, room string, brief visit.Brief) (visit.Swept, error) {
	swept, err := e.sweeperOf(room).Visit(ctx, room, brief)
	if errors.As(err, new(*private.Error)) { // only a reducer's errors are private
		found, failure := e.unaided.Sweep(ctx, room) // the room is failing already
		swept.Splits, swept.Withdrawn, swept.Unexplained, swept.Due = found.Splits, found.Withdrawn, found.Unexplained, found.Due
		swept.Behind, swept.Unaided = found.Behind, failure == nil && !found.Behind
	}
	if err != nil || !swept.WrongReducer {
		return swept, err
	}
	// A wrong reducer can also explain a real difference away.
	found, err := e.unaided.Sweep(ctx, room)
	listed := slices.Clip(swept.Splits)
	swept.Splits, swept.Behind = listed, swept.Behind || found.Behind
	for _, c := range found.Splits {
		isListed := func(other *report.Culprit) bool { return findingOf(room, c).restates(findingOf(room, other).Incident) }
		if len(swept.Splits) < verdict.ListedSplits && !slices.ContainsFunc(listed, isListed) {
			swept.Splits = append(swept.Splits, c)
		}
	}
	return swept, err
}

// Release is for Options.Release.
func (e *Examiner) Release(room string) { e.sweeperOf(room).Release(room) }

func (e *Examiner) sweeperOf(room string) *visit.Sweeper {
	return e.sweepers[e.reducers.prefixOf(room)]
}

type noReducer struct{}

func (noReducer) Name() string                                { return "none" }
func (noReducer) Apply(reducer.Event, []history.Change) error { return reducer.ErrRejected }
