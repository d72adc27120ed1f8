package verdict

import (
	"context"

	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Recall is Prove for someone who lacks the reducer. It reads a culprit's evidence from the records,
// and keeps the culprit's own values where only replay could give them again. Nothing is replayed.
func Recall(ctx context.Context, src source.Source, q Query, culprit *Culprit) (*Report, error) {
	claim, err := readProof(culprit)
	if err != nil {
		return nil, err
	}
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return err
		}
		k, err := in.newChecker(room, claim)
		if err != nil {
			return err
		}
		recalled := *culprit
		switch claim.Kind {
		case Duplicate:
			recalled.Evidence.Values, err = k.duplicate()
		case Drift:
			recalled.Evidence.Values, err = k.drift()
		}
		if err != nil {
			return err
		}
		if recalled.Outcomes, err = recallOutcomes(room, claim, culprit); err != nil {
			return err
		}
		k.noteRecords(&recalled)
		in.report.Outcome, in.report.Culprit = Split, &recalled
		return nil
	})
}
