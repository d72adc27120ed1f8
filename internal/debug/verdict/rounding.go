package verdict

import (
	"context"
	"slices"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// suspectsForRounding is how many of a room's splits may have it read again.
const suspectsForRounding = 16

// needsOneRounding reports whether the answer that an inquiry has given may come of two roundings.
func (in *inquiry) needsOneRounding() bool {
	if in.judged == nil {
		return false
	}
	all := in.judged.All
	mixed, _ := in.judged.Gate.MixesRoundings(all[:min(len(all), suspectsForRounding)]...) // if they can't be read, the gate has refused
	return mixed
}

// answerAsBefore gives the verdict on a room whose records are all rounded as before, or else the first answer.
func (in *inquiry) answerAsBefore(ctx context.Context, q Query, first *report.Report) (*report.Report, error) {
	r, err := answer(timeline.RoundingAsBefore(ctx), in.src, q, in.live)
	if err != nil {
		return nil, err
	}
	hidesASplit := r.Outcome == report.Agree && slices.ContainsFunc(in.judged.All, in.judged.Gate.LiesInExactRecords)
	if first.Outcome == report.Refused && (r.Outcome == report.Refused || hidesASplit) {
		return first, nil
	}
	for _, c := range []*report.Culprit{r.Culprit, r.Lasting, r.Incident} {
		if c != nil {
			c.Rounded = true
		}
	}
	r.NoteAside("an earlier release recorded part of the room, so all its decimals of 16 or 17 digits were compared as doubles")
	return r, nil
}
