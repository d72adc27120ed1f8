package casefile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// MaxBytes is what a case is cut down to. Only the culprit's own records can take it past that.
const MaxBytes = 5_000_000

// reaches are the numbers of records to keep before each one that matters, in
// the order tried. The proof tries the reducer on these neighbours.
var reaches = []history.Pos{256, 32, 4, 0}

// Write saves the case of a report's culprit, and returns its size. The file
// appears only once the culprit has been proved from it.
func Write(ctx context.Context, path string, src source.Source, report *verdict.Report, r reducer.Reducer) (int64, error) {
	head, err := src.Head(ctx, report.Room)
	if err != nil {
		return 0, err
	}
	room := timeline.At(ctx, src, report.Room, head)
	c, err := newCase(room, report)
	if err != nil {
		return 0, err
	}
	plan := archive.Plan{Room: report.Room, Head: head}
	plan.Head.Members = nil
	if plan.Attachment, err = json.Marshal(c); err != nil {
		return 0, err
	}
	dir, err := os.MkdirTemp(filepath.Dir(path), ".case-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	draft := filepath.Join(dir, "draft")
	var written archive.Summary
	for _, reach := range reaches {
		if plan.Ranges, err = c.ranges(room, reach); err != nil {
			return 0, err
		}
		if written, err = archive.Write(ctx, draft, exactSource{src, room}, plan); err != nil {
			return 0, err
		}
		if written.Bytes <= MaxBytes {
			break
		}
	}
	if err := prove(ctx, draft, r); err != nil {
		return 0, fmt.Errorf("the case doesn't prove its culprit: %w", err)
	}
	if err := os.Rename(draft, path); err != nil {
		return 0, err
	}
	return written.Bytes, disk.SyncDir(disk.OS(), filepath.Dir(path))
}

func newCase(room *timeline.Room, report *verdict.Report) (*Case, error) {
	c := &Case{Version: version, Report: *report}
	c.Report.Culprit, c.Report.Lasting = slim(report.Culprit), slim(report.Lasting)
	if culprit := report.Culprit; culprit.Kind == verdict.Misapplied {
		e, err := recordOf(room, culprit.Replica, culprit.Positions[culprit.Replica])
		if err != nil {
			return nil, err
		}
		for _, change := range e.Changes {
			c.Expected = c.Expected.Add(history.KeyHash(change.Key, change.After))
		}
		for _, value := range culprit.Evidence.Values {
			c.Expected = c.Expected.Replace(value.Key, value.Actual, value.Expected)
		}
	}
	return c, nil
}

func slim(c *verdict.Culprit) *verdict.Culprit {
	if c == nil {
		return nil
	}
	kept := *c
	kept.Evidence, kept.Outcomes = verdict.Evidence{Pair: c.Evidence.Pair}, slices.Clone(c.Outcomes)
	for i := range kept.Outcomes {
		kept.Outcomes[i].After = nil
	}
	return &kept
}

func recordOf(room *timeline.Room, replica string, pos history.Pos) (*timeline.Entry, error) {
	log, err := room.Log(replica)
	if err != nil {
		return nil, err
	}
	return log.At(pos)
}

// ranges picks the records to keep. The smallest cases hold only the two replicas of each proof.
func (c *Case) ranges(room *timeline.Room, reach history.Pos) (ranges []source.Range, err error) {
	for _, culprit := range c.culprits() {
		logs := inspect.Involved(room, &c.Report, culprit)
		landmarks, err := inspect.Landmarks(logs, culprit)
		if err != nil {
			return nil, err
		}
		for _, log := range logs {
			positions := landmarks[log.Replica]
			if inPair := slices.Contains(culprit.Evidence.Pair[:], log.Replica); inPair && len(positions) == 0 {
				positions = []history.Pos{log.End}
			} else if !inPair && reach < reaches[1] {
				continue
			}
			for _, pos := range positions {
				from, err := lastSnapshot(log, max(pos-min(pos, reach), log.Expired+1), pos)
				if err != nil {
					return nil, err
				}
				ranges = append(ranges, source.Range{Replica: log.Replica, From: from, To: min(pos+reach/2, log.End)})
			}
		}
	}
	return ranges, nil
}

// lastSnapshot moves from back to where replay can start, if the reducer can't be split by key.
func lastSnapshot(log *timeline.Log, from, pos history.Pos) (history.Pos, error) {
	saved := inspect.Saved(log, 1, pos)
	if len(saved) == 0 {
		return from, nil
	}
	first := saved[len(saved)-1].From
	for e, err := range log.Backward(first, max(from, first)) {
		if err != nil {
			return 0, err
		}
		if e.Kind == history.Restore || e.Kind == history.Event && (!e.Whole() || e.Extra.Snapshot != nil) {
			return e.Pos, nil
		}
	}
	return first, nil
}

// exactSource has a checkpoint at every position. Real ones can lie megabytes before a range.
type exactSource struct {
	source.Source
	room *timeline.Room
}

func (s exactSource) Checkpoint(_ context.Context, _, replica string, pos history.Pos) (history.Checkpoint, error) {
	log, err := s.room.Log(replica)
	if err != nil {
		return history.Checkpoint{}, err
	}
	if pos == 0 || len(log.Lacks(pos, pos)) > 0 {
		return log.Checkpoint(pos)
	}
	progress, err := log.ProgressAt(pos)
	if err != nil {
		return history.Checkpoint{}, err
	}
	chain, err := log.ChainAt(pos)
	return progress.Checkpoint(chain), err
}

func prove(ctx context.Context, path string, r reducer.Reducer) error {
	file, err := archive.Open(ctx, path, nil)
	if err != nil {
		return err
	}
	defer file.Close()
	c, err := From(file)
	if err != nil {
		return err
	}
	report, _, err := c.Recheck(ctx, r)
	if err == nil && report.Outcome != verdict.Split {
		err = errors.New(report.Detail)
	}
	return err
}
