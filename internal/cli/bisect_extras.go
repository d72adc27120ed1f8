package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// addExtras does what was asked for beside the verdict, and adds its cost to the report's.
func (b *bisectCall) addExtras(ctx context.Context, src source.Source, v *render.Verdict) error {
	counted, bytesBefore := &countingReducer{Reducer: b.query.Reducer}, src.BytesRead()
	b.query.Reducer, v.Next = counted, b.stepsAfter(v)
	err := b.writeCase(ctx, src, v.Report)
	if len(v.Missing) > 0 || len(b.hashes) > 0 || b.htmlPath != "" && v.Culprit != nil {
		err = errors.Join(err, b.lookAgain(ctx, src, v))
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

// lookAgain adds what takes a second look at the room. A plain verdict needs none.
func (b *bisectCall) lookAgain(ctx context.Context, src source.Source, v *render.Verdict) error {
	room, err := inspect.Open(ctx, src, v.Room)
	if v.Outcome == verdict.Refused && isRefusal(err) {
		return nil // the report has said so
	} else if err != nil {
		return err
	}
	logs := slices.DeleteFunc(slices.Clone(room.Logs), func(log *timeline.Log) bool { return !slices.Contains(v.Replicas, log.Replica) })
	if len(v.Missing) > 0 && len(logs) > 0 {
		v.Next = append(b.stepsAround(logs, v.Report), v.Next...)
	}
	if b.htmlPath != "" && v.Culprit != nil {
		if v.Scene, err = inspect.Stage(logs, v.Culprit, replay.New(b.query.Reducer, 0)); err != nil {
			err = fmt.Errorf("drawing the lanes: %w", err)
		}
	}
	if len(b.hashes) > 0 {
		err = errors.Join(err, b.addAlert(logs, v))
	}
	return err
}

func (b *bisectCall) addAlert(logs []*timeline.Log, v *render.Verdict) (err error) {
	bar := b.app.startProgress("finding the hashes")
	defer bar.Stop()
	v.Alert, err = inspect.Explain(logs, inspect.AlertQuery{
		Hashes: [2]string(b.hashes), Around: b.around, Replayer: replay.New(b.query.Reducer, 0), Progress: bar.Update,
	})
	switch {
	case v.Outcome == verdict.Refused && isRefusal(err):
		return nil
	case err == nil && v.Outcome == verdict.Agree && v.Alert.Meaning == inspect.NotFound:
		return errors.New("the replicas agree, but the reported hashes are not theirs: check the room and the hashes")
	default:
		return err
	}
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
