package casefile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/culprit"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// MaxBytes is what a case is cut down to. Only the culprit's own records can take it past that.
const MaxBytes = 5_000_000

// maxValueBytes is the most of a split's values that a case keeps for readers who lack its reducer.
const maxValueBytes = 64 << 10

// reaches are the numbers of records to keep before each one that matters, in
// the order tried. The proof tries the reducer on these neighbours.
var reaches = []history.Pos{256, 32, 4, 0}

// Write saves the case of a report's culprit, and returns its size. The file
// appears only once the culprit has been proved from it.
func Write(ctx context.Context, path string, src source.Source, report *report.Report, r reducer.Reducer) (int64, error) {
	content, err := Encode(ctx, src, report, r)
	if err != nil {
		return 0, err
	}
	draft, err := disk.NewDraft(path)
	if err != nil {
		return 0, err
	}
	defer draft.Discard()
	if _, err := draft.Write(content); err != nil {
		return 0, err
	}
	return int64(len(content)), draft.Publish()
}

// Encode returns the content of the file that Write would save.
func Encode(ctx context.Context, src source.Source, report *report.Report, r reducer.Reducer) (content []byte, _ error) {
	report = narrow(report)
	head, err := src.Head(ctx, report.Room)
	if err != nil {
		return nil, err
	}
	room := timeline.At(ctx, src, report.Room, head)
	c, err := newCase(room, report)
	if err != nil {
		return nil, err
	}
	c.Meant = meantIn(ctx, src, report)
	plan := archive.Plan{Room: report.Room, Head: head}
	plan.Head.Members, plan.Head.Window = nil, nil
	if plan.Attachment, err = json.Marshal(c); err != nil {
		return nil, err
	}
	for _, reach := range reaches {
		if plan.Ranges, err = c.ranges(room, reach); err != nil {
			return nil, err
		}
		if content, err = contentOf(ctx, exactSource{src, room}, plan); err != nil {
			return nil, err
		}
		if len(content) <= MaxBytes {
			break
		}
	}
	if err := Decode(ctx, content, func(c *Case) error { return c.prove(ctx, r) }); err != nil {
		return nil, fmt.Errorf("the case doesn't prove its culprit: %w", err)
	}
	return content, nil
}

// narrow makes a report's incident its culprit, so that a fix for it isn't held to the room's other splits.
// It is then marked as Quick: real, and not known to be the earliest.
func narrow(report *report.Report) *report.Report {
	narrowed := *report
	narrowed.Incident = nil
	if report.Incident != nil && (report.Incident != report.Culprit || report.Lasting != nil) {
		narrowed.Culprit, narrowed.Lasting, narrowed.Quick = report.Incident, nil, true
	}
	return &narrowed
}

func newCase(room *timeline.Room, report *report.Report) (*Case, error) {
	c := &Case{Version: version, Report: *report}
	c.Report.Culprit, c.Report.Lasting = slim(report.Culprit), slim(report.Lasting)
	var err error
	if c.Expected, err = expected(room, report.Culprit); err == nil && report.Lasting != nil {
		c.Lasting = new(history.StateHash)
		*c.Lasting, err = expected(room, report.Lasting)
	}
	return c, err
}

// expected is the hash of a misapplied event's keys as they should have been.
func expected(room *timeline.Room, culprit *report.Culprit) (hash history.StateHash, _ error) {
	if culprit.Kind != report.Misapplied {
		return hash, nil
	}
	e, err := recordOf(room, culprit.Replica, culprit.Positions[culprit.Replica])
	if err != nil {
		return hash, err
	}
	for _, change := range e.Changes {
		hash = hash.Add(history.KeyHash(change.Key, change.After))
	}
	for _, value := range culprit.Evidence.Values {
		hash = hash.Replace(value.Key, value.Actual, value.Expected)
	}
	return hash, nil
}

func slim(c *report.Culprit) *report.Culprit {
	if c == nil {
		return nil
	}
	kept := *c
	kept.Evidence, kept.Outcomes = report.Evidence{Pair: c.Evidence.Pair}, slices.Clone(c.Outcomes)
	size := 0
	for _, value := range c.Evidence.Values {
		size += len(value.Key) + len(value.Before) + len(value.Expected) + len(value.Actual)
	}
	if size <= maxValueBytes {
		kept.Evidence.Values = c.Evidence.Values
	}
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
	for _, split := range c.Culprits() {
		landmarks, err := inspect.Landmarks(inspect.Involved(room, &c.Report, split), split)
		if err != nil {
			return nil, err
		}
		proof, err := culprit.ProofPositions(split)
		if err != nil {
			return nil, err
		}
		for _, log := range room.Logs {
			positions := landmarks[log.Replica]
			if inPair := slices.Contains(split.Evidence.Pair[:], log.Replica); inPair && len(positions) == 0 {
				positions = []history.Pos{log.End}
			} else if !inPair && reach < reaches[1] {
				positions = nil
			}
			positions = slices.Compact(slices.Sorted(slices.Values(append(positions, proof[log.Replica]...))))
			for _, pos := range positions {
				basis, err := basis(log, max(pos-min(pos, reach), log.Expired+1), pos)
				if err != nil {
					return nil, err
				}
				basis[0].To = min(pos+reach/2, log.End)
				ranges = append(ranges, basis...)
			}
		}
	}
	return ranges, nil
}

// basis is a range from one position to another, and all that replay needs before it if the reducer can't be split by key.
func basis(log *timeline.Log, from, pos history.Pos) ([]source.Range, error) {
	kept := []source.Range{{Replica: log.Replica, From: from, To: pos}}
	saved := log.Saved(from, pos)
	if len(saved) == 0 || saved[len(saved)-1].To < pos {
		return kept, nil
	}
	kept[0].From = saved[len(saved)-1].From
	e, err := log.At(pos)
	if err != nil || !e.Whole() {
		return kept, err
	}
	if e, err = log.At(kept[0].From); err != nil {
		return nil, err
	}
	earlier, err := replay.Basis(e)
	return append(kept, earlier...), err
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

func (c *Case) prove(ctx context.Context, r reducer.Reducer) error {
	for i, culprit := range c.Culprits() {
		answer, err := verdict.Prove(ctx, c.src, verdict.Query{Room: c.Report.Room, Replicas: c.Report.Replicas, Reducer: r}, culprit)
		if err != nil {
			return err
		}
		if len(answer.Missing) > 0 || i == 0 && answer.Outcome != report.Split {
			return errors.New(answer.Detail)
		}
	}
	return nil
}
