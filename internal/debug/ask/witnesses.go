package ask

import (
	"bytes"
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// mostWitnesses bounds the replicas that are compared besides a page's two.
const mostWitnesses = 6

// withWitnesses is for a page whose two logs show a drift, and not on which side. It compares the other replicas'
// last states too, and returns that verdict if it names a replica for the same drift. Or else it returns the page's.
func (a *Asker) withWitnesses(ctx context.Context, query verdict.Query, page inspect.Answer) *report.Report {
	r := page.Report
	if r.Outcome != report.Split || r.Lasting != nil || r.Culprit.Kind != report.Drift || r.Culprit.Replica != "" {
		return r
	}
	ctx, bytesBefore := source.ForLead(ctx), a.Source.BytesRead()
	witnesses := a.findWitnesses(ctx, query, r.Replicas)
	if len(witnesses) == 0 {
		return r
	}
	query.States, query.Replicas, query.Lead, query.Glimpse = append(page.Alert.States(), witnesses...), nil, nil, nil
	wider, err := verdict.Bisect(ctx, a.Source, query)
	if err != nil { // the page's verdict stands without it
		return r
	}
	replayed, read := r.Replayed+wider.Replayed, r.BytesRead+a.Source.BytesRead()-bytesBefore
	if wider.Outcome == report.Split && wider.Lasting == nil && namesASide(wider.Culprit, r.Culprit) {
		r = wider
		r.NoteAside("the two states don't show which has drifted, so other replicas were compared too")
	}
	r.Replayed, r.BytesRead = replayed, read
	return r
}

// findWitnesses returns the newest states of the running replicas that a query allows, apart from some.
func (a *Asker) findWitnesses(ctx context.Context, query verdict.Query, apartFrom []string) []history.Place {
	head, err := a.Source.Head(ctx, query.Room)
	others := slices.DeleteFunc(verdict.RunningAmong(head, query.Replicas), func(replica string) bool { return slices.Contains(apartFrom, replica) })
	if err != nil || len(others) == 0 || len(others) > mostWitnesses { // of more, those left out might vote otherwise
		return nil
	}
	if head, err = a.Source.FreshHead(ctx, query.Room, others); err != nil {
		return nil
	}
	var states []history.Place
	for _, l := range head.Logs {
		if slices.Contains(others, l.Replica) {
			states = append(states, history.Place{Replica: l.Replica, Pos: l.End})
		}
	}
	return states
}

// namesASide reports whether a culprit is a nameless drift put down to one of its two replicas: the same two values of the same key.
func namesASide(c, nameless *report.Culprit) bool {
	sameValues := func(x, y report.Value) bool {
		asGiven := bytes.Equal(x.Expected, y.Expected) && bytes.Equal(x.Actual, y.Actual)
		swapped := bytes.Equal(x.Expected, y.Actual) && bytes.Equal(x.Actual, y.Expected)
		return x.Key == y.Key && (asGiven || swapped)
	}
	isAlike := c.Kind == report.Drift && c.Healed == nameless.Healed && slices.EqualFunc(c.Evidence.Values, nameless.Evidence.Values, sameValues)
	return isAlike && len(c.Evidence.Values) > 0 && slices.Contains(nameless.Evidence.Pair[:], c.Replica)
}
