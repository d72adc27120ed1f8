package verdict

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/format/source"
)

// Survey describes all that a verdict on a range is drawn from: each split in it, and whether the replicas
// differed where it begins. Two sources of one room that have the same survey lose nothing by their starts.
// It names no culprit, so the reducer needn't be the replicas'. If the range isn't whole it fails with a *source.MissingError.
func Survey(ctx context.Context, src source.Source, q Query) (lines []string, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in := newInquiry(ctx, src, q)
	defer in.replayer.Close()
	head, _, err := in.readBookAndHead(nil)
	if err == nil {
		err = in.measure(head)
	}
	if err != nil {
		return nil, err
	} else if len(in.extent.missing) > 0 {
		return nil, &source.MissingError{Missing: in.extent.missing}
	}
	if lines, err = in.survey(); errors.Is(err, marks.ErrUnusable) {
		in.book = marks.New(src, q.Room)
		return in.survey()
	}
	return lines, err
}

func (in *inquiry) survey() (lines []string, err error) {
	in.lasting = 0 // or the judge would make haste
	f, err := in.find()
	if err != nil {
		return nil, err
	}
	current, older, err := f.sortOut()
	if err != nil {
		return nil, err
	}
	for _, found := range current {
		lines = append(lines, fmt.Sprint(identify(found.Split), found.blamed, f.healed(found)))
	}
	// An older split is named if all those in the range have healed.
	mayBeNamed := len(current) > 0 && !slices.ContainsFunc(current, func(found *finding) bool { return !f.healed(found) })
	for _, found := range older {
		if mayBeNamed && !f.healed(found) {
			lines = append(lines, fmt.Sprint(identify(found.Split), found.blamed, f.blind(found)))
		}
		if differed, err := f.differedAtStart(found); err != nil {
			return nil, err
		} else if differed {
			lines = append(lines, fmt.Sprint("they differed at the start; healed: ", f.healed(found)))
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines), nil
}
