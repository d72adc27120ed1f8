package ask

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/reducer"
)

// ErrNoCulprit is WriteCase's error for a verdict with neither a culprit nor a lead.
var ErrNoCulprit = errors.New("there is no culprit, so no case was written")

// WriteCase saves a verdict's case, and returns its size.
func (a *Asker) WriteCase(ctx context.Context, v *render.Verdict, path string) (int64, error) {
	if v.Case != nil {
		return 0, WrongCallf("the source is a case already, so --case doesn't apply")
	}
	if !v.HasCase() {
		return 0, ErrNoCulprit
	}
	counted, charge := a.meter(v)
	defer charge()
	size, err := casefile.Write(ctx, path, a.Source, v.ForCase(), counted)
	if err != nil {
		return 0, fmt.Errorf("writing the case: %w", err)
	}
	return size, nil
}

// AddScene gives a verdict the lanes that its page draws, if it has a culprit.
func (a *Asker) AddScene(ctx context.Context, v *render.Verdict) error {
	if v.Culprit == nil {
		return nil
	}
	counted, charge := a.meter(v)
	defer charge()
	room, err := inspect.Open(ctx, a.Source, v.Room)
	if err == nil {
		v.Scene, err = inspect.Stage(inspect.Involved(room, v.Report, v.Leading()), v.Leading(), replay.New(counted))
	}
	if err != nil {
		return fmt.Errorf("drawing the lanes: %w", err)
	}
	return nil
}

// meter returns the reducer for work beside a verdict, and a function that adds that work's cost to the verdict's.
func (a *Asker) meter(v *render.Verdict) (_ reducer.Reducer, charge func()) {
	counted, bytesBefore := &countingReducer{Reducer: a.Reducer}, a.Source.BytesRead()
	return counted, func() {
		v.Replayed += counted.calls.Load()
		v.BytesRead += a.Source.BytesRead() - bytesBefore
	}
}

type countingReducer struct {
	reducer.Reducer
	calls atomic.Int64
}

func (c *countingReducer) Apply(event reducer.Event, keys []history.Change) error {
	c.calls.Add(1)
	return c.Reducer.Apply(event, keys)
}

func (c *countingReducer) Load(build string, state []byte) (reducer.Held, error) {
	held, err := reducer.Load(c.Reducer, build, state)
	if held == nil {
		return nil, err
	}
	return countingHeld{held, &c.calls}, err
}

type countingHeld struct {
	reducer.Held
	calls *atomic.Int64
}

func (c countingHeld) Apply(events ...reducer.Event) ([][]byte, error) {
	c.calls.Add(int64(len(events)))
	return c.Held.Apply(events...)
}
