package verdict

import (
	"context"
	"slices"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// DecideWithNoFindings decides as if the judge had missed every split of a room.
func DecideWithNoFindings(ctx context.Context, src source.Source, q Query) error {
	in := newInquiry(ctx, src, q)
	if _, err := in.judgeOnceFlushed(); err != nil {
		return err
	}
	found, err := in.find()
	if err != nil {
		return err
	}
	passed := found.PassResult
	passed.Closed = nil
	if found, err = in.analyze(passed); err != nil {
		return err
	}
	_, err = in.newDraft(found).claim()
	return err
}

// SplitsInEitherOrder returns the splits that stand for a room's findings, and those if its incidents had closed in reverse.
func SplitsInEitherOrder(ctx context.Context, src source.Source, q Query) (splits [2][]judge.Split, _ error) {
	in := newInquiry(ctx, src, q)
	if _, err := in.judgeOnceFlushed(); err != nil && !ruling.IsDoubt(err) {
		return splits, err
	}
	found, err := in.find()
	for order := 0; order < 2 && err == nil; order++ {
		for _, each := range found.All {
			splits[order] = append(splits[order], *each.Split)
		}
		passed := found.PassResult
		passed.Closed = slices.Clone(passed.Closed)
		slices.Reverse(passed.Closed)
		found, err = in.analyze(passed)
	}
	return splits, err
}
