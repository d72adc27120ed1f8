package verdict

import (
	"context"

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
