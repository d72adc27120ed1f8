// Package compare replays what rooms recorded, each event from its recorded values, and says which rooms a reducer
// doesn't reproduce. It never holds one replica against another, so it also finds those that are all wrong alike.
//
// A quick reading on all cores clears nearly every record, and replays each once however many replicas have it
// (screen.go). The few that are left are read again and decided one by one (examine.go).
package compare

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Query says what is compared.
type Query struct {
	Prefix       string // of the rooms' names
	Build        string // if set, only the events that it applied count
	Since, Until source.Bound
	Reducer      reducer.Reducer
	// Progress, if set, is told how far the work has got. Calls may run at once.
	Progress func(done, total int64)
}

// Outcome is what a room comes to.
type Outcome string

// The outcomes. One record that is proved to differ outweighs any that are missing.
const (
	Reproduced Outcome = "reproduced"
	Differs    Outcome = "differs"
	Refused    Outcome = "refused"
)

// Result is one room's line.
type Result struct {
	Room    string  `json:"room"`
	Outcome Outcome `json:"outcome"`
	// Empty says of a room that is reproduced that it has no event in the range, and so says nothing of the reducer.
	Empty bool `json:"empty,omitempty"`
	// First has no saved event that differs among its causal ancestors. The next four fields are of a record of it that differs.
	First   *history.ID `json:"first,omitempty"`
	Replica string      `json:"replica,omitempty"`
	Pos     history.Pos `json:"pos,omitempty"`
	Build   string      `json:"build,omitempty"`
	Keys    []string    `json:"keys,omitempty"` // the first few for which the reducer gives other values
	// Nondeterministic says that the reducer gives that event several outcomes from one input.
	Nondeterministic bool `json:"nondeterministic,omitempty"`
	// Reason says why some of the range wasn't compared. Beside First, that part may hold an earlier difference.
	Reason  source.Reason    `json:"reason,omitempty"`
	Missing []report.Missing `json:"missing,omitempty"`
	Detail  string           `json:"detail,omitempty"`
}

// Work is what a comparison took, and what it couldn't take in.
type Work struct {
	Records, Replays int64
	// Unlisted says why there may be rooms that got no result, or is nil. Those count as refused.
	Unlisted error
}

// roomSteps is a room's share of the progress.
const roomSteps = 1 << 10

// run is what the rooms of one query share.
type run struct {
	Query
	src     source.Source
	readers *semaphore.Weighted // bounds the segments that are in memory
	kinds   *kinds              // nil if no event is sampled

	records, replays, steps atomic.Int64
	totalSteps              int64
}

// Rooms compares each room that a query chooses, several at a time, and gives yield the results in order of name.
// It stops at the first error, such as a reducer's crash.
func Rooms(ctx context.Context, src source.Source, q Query, yield func(Result) error) (Work, error) {
	var working sync.WaitGroup
	defer working.Wait()
	ctx, stop := context.WithCancelCause(source.InBulk(ctx))
	defer stop(nil)
	src, unlisted, err := source.TakeCensus(ctx, src, q.Prefix, q.Since.Time)
	if err != nil {
		return Work{}, err
	}
	names, err := roomsUnder(ctx, src, q.Prefix)
	if err != nil {
		return Work{}, err
	}
	atOnce := 2*runtime.GOMAXPROCS(0) + 8 // some wait for a node
	r := &run{Query: q, src: src, kinds: newKinds(), readers: semaphore.NewWeighted(int64(atOnce)), totalSteps: roomSteps * int64(len(names))}
	results := make([]chan Result, len(names))
	for i := range results {
		results[i] = make(chan Result, 1)
	}
	var taken atomic.Int64
	for range atOnce {
		working.Go(func() {
			for i := taken.Add(1) - 1; i < int64(len(names)) && ctx.Err() == nil; i = taken.Add(1) - 1 {
				if result, err := r.compare(ctx, names[i], shareOfSample(int(i), len(names))); err != nil {
					stop(fmt.Errorf("room %q: %w", names[i], err))
				} else {
					results[i] <- result
				}
			}
		})
	}
	for i := 0; i < len(results) && err == nil; i++ {
		select {
		case result := <-results[i]:
			err = yield(result)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return Work{r.records.Load(), r.replays.Load(), unlisted}, err
}

func roomsUnder(ctx context.Context, src source.Source, prefix string) (names []string, _ error) {
	for name, err := range src.Rooms(ctx) {
		if err != nil {
			return nil, err
		} else if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names, nil
}

// compare returns an error only if the other rooms aren't worth comparing either.
func (r *run) compare(ctx context.Context, name string, share int) (Result, error) {
	var x *examination
	var steps atomic.Int64 // that this room has taken, in all its tries
	advance := func(by int64) {
		if r.Progress != nil {
			steps.Add(by)
			r.Progress(r.steps.Add(by), r.totalSteps)
		}
	}
	defer func() { advance(roomSteps - steps.Load()) }()
	result := Result{Room: name, Outcome: Reproduced}
	err := scope.Read(ctx, r.src, scope.Request{Room: name, MayBeUnheard: scope.UnknownReplica}, func(v *scope.View) error {
		x = &examination{run: r, replayer: replay.New(r.Reducer), advance: advance}
		return x.examine(ctx, v, name, share)
	})
	if x != nil {
		r.records.Add(x.records.Load())
		r.replays.Add(x.replayer.Calls())
		x.describeFirst(&result)
	}
	if err != nil && ctx.Err() == nil {
		err = result.noteRefusal(err)
	}
	result.Empty = result.Outcome == Reproduced && x != nil && x.records.Load() == 0
	return result, err
}

// noteRefusal says why not all of the room was compared. It returns any error that is no refusal.
func (r *Result) noteRefusal(err error) error {
	lacking, lacksRanges := errors.AsType[*source.MissingError](err)
	doubt, isDoubted := errors.AsType[*ruling.Doubt](err)
	switch {
	case isDoubted:
		r.Reason, r.Missing = doubt.Reason, report.ListMissing(doubt.Missing)
	case lacksRanges:
		r.Reason, r.Missing = source.Gravest(lacking.Missing).Reason, report.ListMissing(lacking.Missing)
	case errors.Is(err, errUnknown):
		r.Reason = source.Undecided
	case errors.Is(err, source.ErrNoRoom): // it has passed out of retention since it was listed
		r.Reason = source.Expired
	case errors.Is(err, source.ErrErased):
		r.Reason = source.Erased
	case inspect.IsRefusal(err):
		r.Reason = source.Unavailable
	default:
		return err
	}
	if r.Detail = err.Error(); r.First == nil {
		r.Outcome = Refused
	}
	return nil
}
