package ruling

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// Claim is the answer that there is if no doubt is left. Its fields are as in report.Report. The zero Claim claims nothing.
type Claim struct {
	Agrees                     bool
	Culprit, Lasting, Incident *report.Culprit
	Quick                      bool
	Detail                     string // why an agreement holds, if that needs saying

	Behind     []report.Behind
	Apart      []history.Place
	Begins     []report.Beginning
	LastChecks []report.LastCheck
}

// ClaimOf returns what a report claims, so that it can be decided again with more. A refusal claims nothing.
func ClaimOf(r *report.Report) Claim {
	return Claim{
		Agrees: r.Outcome == report.Agree, Culprit: r.Culprit, Lasting: r.Lasting, Incident: r.Incident, Quick: r.Quick, Detail: r.Detail,
		Behind: r.Behind, Apart: r.Apart, Begins: r.Begins, LastChecks: r.LastChecks,
	}
}

// BehindOf says what a replica lacks, or is nil if that is nothing.
func (c Claim) BehindOf(replica string) *report.Behind {
	if i := slices.IndexFunc(c.Behind, func(b report.Behind) bool { return b.Replica == replica }); i >= 0 {
		return &c.Behind[i]
	}
	return nil
}

// Decide returns the report on a claim. About has what holds whatever the outcome: the range, its logs, notes and costs.
//
// Any doubt refuses, and leaves of the claim only the lead and the suspect that the doubt names. With none, a culprit makes a
// split. Replicas agree only if that is claimed in so many words, so a stage that forgets to answer gives a refusal.
func Decide(about report.Report, claim Claim, doubt *Doubt) *report.Report {
	r := &about
	if doubt == nil && claim.Culprit == nil && !claim.Agrees {
		doubt = Undecided("neither a split nor an agreement was proved")
	}
	switch {
	case doubt != nil:
		r.Outcome, claim = report.Refused, Claim{}
		r.Unheard, r.Silence = nil, false // they qualify an answer
	case claim.Culprit != nil:
		r.Outcome, doubt = report.Split, new(Doubt)
	default:
		r.Outcome, doubt = report.Agree, &Doubt{Detail: claim.Detail}
	}
	r.Culprit, r.Lasting, r.Incident, r.Quick = claim.Culprit, claim.Lasting, claim.Incident, claim.Quick
	r.Behind, r.Apart, r.Begins, r.LastChecks = claim.Behind, claim.Apart, claim.Begins, claim.LastChecks
	r.Reason, r.Detail, r.Missing = doubt.Reason, doubt.Detail, report.ListMissing(doubt.Missing)
	r.MayLackNothing = doubt.MayLackNothing
	r.Lead, r.Suspect, r.WaitsFor = doubt.Lead, doubt.Suspect, source.SomeRecorders(doubt.Silent)
	return r
}

// LeadAlone returns a refusal's lead as the culprit of a report of its own. That is Quick, and keeps the Reason.
func LeadAlone(refused *report.Report) *report.Report {
	lead := *refused.Lead
	lead.Command = ""
	r := Decide(report.Report{
		Room: refused.Room, Replicas: refused.Replicas, Range: refused.Whole, Logs: refused.Logs, Reducer: refused.Reducer,
		Notes: []string{"this split was the lead of a refusal: " + cmp.Or(refused.Detail, string(refused.Reason))},
	}, Claim{Culprit: &lead, Quick: true}, nil)
	r.Reason = refused.Reason
	return r
}
