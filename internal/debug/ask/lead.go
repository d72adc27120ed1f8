package ask

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

const maxProofReplicas = 16

// Lead is a split that a sweeper lists, as a question that a verdict is to bear out.
type Lead struct {
	Query   verdict.Query // names its incident
	Kind    report.Kind
	Replica string
}

// Proof is what a verdict adds to a Lead.
type Proof struct {
	Replicas []string // nil unless it is proved
	Case     []byte
}

// Prove puts a lead to bisect. An error may come with a proof that only lacks its case.
func (l Lead) Prove(ctx context.Context, src source.Source, withCase bool) (proved Proof, _ error) {
	r, err := verdict.Bisect(ctx, src, l.Query)
	if err != nil {
		return proved, err
	}
	culprit := cmp.Or(r.Incident, r.Lead) // a report's lead is real, though it may not be the earliest
	if !l.is(culprit) {
		return proved, fmt.Errorf("the verdict doesn't name it: %s %s", r.Outcome, r.Reason)
	}
	if proved.Replicas = replicasOf(culprit); withCase {
		proved.Case, err = l.caseFile(ctx, src, r)
	}
	return proved, err
}

// is reports whether a culprit bears out a lead's event, kind and blame.
func (l Lead) is(c *report.Culprit) bool {
	return l.Query.Incident.Fits(c) && c.Kind == l.Kind && c.Replica == l.Replica
}

// replicasOf returns the two whose records prove a split, and the first few others that it involves.
func replicasOf(c *report.Culprit) []string {
	involved := slices.Sorted(maps.Keys(c.Positions))
	replicas := slices.Concat(c.Evidence.Pair[:], involved[:min(len(involved), maxProofReplicas)])
	slices.Sort(replicas)
	return slices.DeleteFunc(slices.Compact(replicas), func(name string) bool { return name == "" })
}

// caseFile takes the case of a refusal's lead from the whole range that gave it.
func (l Lead) caseFile(ctx context.Context, src source.Source, r *report.Report) (_ []byte, err error) {
	query := l.Query
	if r.Incident == nil && r.Whole != nil {
		query.Since, query.Until = BoundsOf(r.Whole)
		r, err = verdict.Bisect(ctx, src, query)
	}
	if err != nil {
		return nil, err
	} else if l.is(r.Lead) { // which no whole range gives
		r = ruling.LeadAlone(r)
	} else if !l.is(r.Incident) {
		return nil, fmt.Errorf("the verdict gives no case: %s %s", r.Outcome, r.Reason)
	}
	content, err := casefile.Encode(ctx, src, r, query.Reducer)
	if err != nil {
		return nil, private.Hide("its case can't be written", err) // a refusal's words may name keys
	}
	return content, nil
}
