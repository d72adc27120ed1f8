package verdict

import (
	"context"
	"errors"

	"example.com/splitpoint/internal/debug/culprit"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// Prove proves a culprit from an earlier report again, reading only near it.
// The outcome is a split if it stands, and agree if under this reducer its
// events are no split. That it is the earliest, and whether it healed, are taken as given.
func Prove(ctx context.Context, src source.Source, q Query, c *report.Culprit) (*report.Report, error) {
	in := newInquiry(ctx, src, q)
	return in.conclude(func() (ruling.Claim, error) {
		proved, err := culprit.ProveAgain(in.input(), c)
		if errors.Is(err, proof.ErrUnproved) {
			return ruling.Claim{Agrees: true, Detail: err.Error()}, nil
		}
		return ruling.Claim{Culprit: proved}, err
	})
}

// Recall is Prove for someone who lacks the reducer. It reads a culprit's evidence from the records,
// and keeps the culprit's own values where only replay could give them again. Nothing is replayed.
func Recall(ctx context.Context, src source.Source, q Query, c *report.Culprit) (*report.Report, error) {
	in := newInquiry(ctx, src, q)
	return in.conclude(func() (ruling.Claim, error) {
		recalled, err := culprit.Recall(in.input(), c)
		return ruling.Claim{Culprit: recalled}, err
	})
}
