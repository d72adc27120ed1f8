package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// addExtras does what was asked for beside the verdict, and adds its cost to the report's.
func (b *bisectCall) addExtras(ctx context.Context, src source.Source, v *render.Verdict) error {
	counted, bytesBefore := &countingReducer{Reducer: b.query.Reducer}, src.BytesRead()
	b.query.Reducer, v.Next = counted, b.stepsAfter(v)
	err := b.writeCase(ctx, src, v.Report)
	if b.htmlPath != "" && v.Culprit != nil {
		err = errors.Join(err, b.addScene(ctx, src, v))
	}
	v.Replayed += counted.calls.Load()
	v.BytesRead += src.BytesRead() - bytesBefore
	return err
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

func (b *bisectCall) addScene(ctx context.Context, src source.Source, v *render.Verdict) error {
	room, err := inspect.Open(ctx, src, v.Room)
	if err == nil {
		v.Scene, err = inspect.Stage(inspect.Involved(room, v.Report, v.Leading()), v.Leading(), replay.New(b.query.Reducer))
	}
	if err != nil {
		return fmt.Errorf("drawing the lanes: %w", err)
	}
	return nil
}

func (b *bisectCall) writePage(v *render.Verdict) error {
	if b.htmlPath == "" {
		return nil
	}
	var page bytes.Buffer
	if err := v.HTML(&page); err != nil {
		return err
	}
	if err := disk.WriteFile(b.htmlPath, page.Bytes()); err != nil {
		return fmt.Errorf("writing the page: %w", err)
	}
	fmt.Fprintf(b.app.Stderr, "wrote %s\n", render.Name(b.htmlPath))
	return nil
}
