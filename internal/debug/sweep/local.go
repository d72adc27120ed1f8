package sweep

import (
	"context"
	"errors"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Local stands in for the sweepers of a folder, an export or a case, which have none. It writes nothing.
type Local struct {
	src      source.Source
	examiner *Examiner
}

// NewLocal takes reducers as NewExaminer does.
func NewLocal(src source.Source, reducers map[string]reducer.Reducer) *Local {
	return &Local{src, NewExaminer(src, nil, reducers, 0)}
}

// Survey examines what is new in each room, and sums up as for a cluster. Only one call may be under way.
func (l *Local) Survey(ctx context.Context) (Summary, error) {
	notices := map[subject]notice{}
	for room, err := range l.src.Rooms(ctx) {
		if err != nil {
			return Summary{}, err
		}
		if report := l.report(ctx, room); !report.empty() {
			notices[subject{room: room}] = notice{Room: room, Report: protocol.Encode(report)}
		}
		if err := ctx.Err(); err != nil {
			return Summary{}, err
		}
	}
	return summarize(notices, map[string]narrowSweeper{"local": {Status: Status{Name: "local", Reducer: l.examiner.Name}}}, true)
}

func (l *Local) report(ctx context.Context, room string) Report {
	swept, err := l.examine(ctx, room)
	report := Report{WrongReducer: swept.WrongReducer, Unexplained: swept.Unexplained, Unwatched: swept.Unwatched}
	if err != nil {
		report.Failure = err.Error()
	}
	for _, culprit := range swept.Splits {
		split := findingOf(room, culprit)
		split.Found, split.Unlisted = split.Time, swept.Unlisted
		report.Splits = split.addTo(report.Splits)
	}
	if swept.Suspect != nil {
		suspect := suspectOf(room, swept.Suspect).asPosted()
		suspect.Found = suspect.Time
		report.Suspects = []Finding{suspect}
	}
	for _, b := range swept.Lagging[:min(len(swept.Lagging), maxLaggards)] {
		if time.Since(b.Since) >= behindAfter {
			report.Behind = append(report.Behind, Laggard{room, b.Replica, b.First.String(), b.Events, b.Since})
		}
	}
	return report
}

// examine visits a room until it has read all of it, and then once more: what waits for a match is judged only when nothing new has come.
func (l *Local) examine(ctx context.Context, room string) (visit.Swept, error) {
	if c, err := casefile.From(l.src); err != nil {
		return visit.Swept{}, err
	} else if c != nil {
		return listCase(ctx, c)
	}
	for {
		swept, err := l.examiner.Visit(ctx, room, visit.Brief{})
		if err != nil {
			return swept, err
		} else if !swept.Behind {
			return l.examiner.Visit(ctx, room, visit.Brief{})
		}
	}
}

func listCase(ctx context.Context, c *casefile.Case) (swept visit.Swept, _ error) {
	r, _, err := c.Recall(ctx, noReducer{})
	if err != nil {
		return swept, err
	} else if r.Outcome == report.Refused {
		return swept, errors.New(r.Detail)
	}
	swept.Splits = []*report.Culprit{r.Culprit}
	if r.Lasting != nil {
		swept.Splits = append(swept.Splits, r.Lasting)
	}
	return swept, nil
}
