package ruling

import (
	"errors"
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

func TestOnlyAClaimWithNoDoubtIsAnAnswer(t *testing.T) {
	split := &report.Culprit{Kind: report.Skipped}
	for name, c := range map[string]struct {
		claim Claim
		doubt *Doubt
		want  report.Outcome
	}{
		"an agreement":                 {Claim{Agrees: true}, nil, report.Agree},
		"a culprit":                    {Claim{Culprit: split}, nil, report.Split},
		"a culprit after an agreement": {Claim{Agrees: true, Culprit: split}, nil, report.Split},
		"no claim":                     {Claim{}, nil, report.Refused},
		"a doubted agreement":          {Claim{Agrees: true}, Earlier("why"), report.Refused},
		"a doubted culprit":            {Claim{Culprit: split}, Undecided("why"), report.Refused},
	} {
		Equal(t, name, Decide(report.Report{}, c.claim, c.doubt).Outcome, c.want)
	}
}

func TestARefusalKeepsNothingOfAnAnswer(t *testing.T) {
	split := &report.Culprit{Kind: report.Skipped}
	about := report.Report{Room: "r", Notes: []string{"a note"}, Unheard: []report.Missing{{Replica: "b"}}, Silence: true}
	answer := Decide(about, Claim{Culprit: split, Lasting: split, Incident: split, Quick: true, Behind: []report.Behind{{Replica: "b"}}}, nil)
	refused := Decide(*answer, ClaimOf(answer), Undecided("why").WithSuspect(split))
	Equal(t, "the refusal", *refused, report.Report{Room: "r", Notes: about.Notes, Outcome: report.Refused, Reason: source.Undecided, Detail: "why", Suspect: split})
	Equal(t, "the answer, decided again", Decide(*answer, ClaimOf(answer), nil), answer)
	Equal(t, "the refusal, decided again", Decide(*refused, ClaimOf(refused), nil).Outcome, report.Refused)
}

func TestOnlyALackOfHistoryIsADoubt(t *testing.T) {
	gap := []source.Missing{{Range: source.Range{Replica: "a", From: 2, To: 3}, Reason: source.Gap}}
	Equal(t, "a gap", DoubtOf(&source.MissingError{Missing: gap}, nil), ForMissing(gap))
	Equal(t, "nodes that are down", len(DoubtOf(fmt.Errorf("reading: %w", source.ErrUnavailable), []string{"a", "b"}).Missing), 2)
	Equal(t, "a fault has none", DoubtOf(errors.New("the reducer has died"), nil) == nil, true)
	Equal(t, "nor has no failure", DoubtOf(nil, nil) == nil, true)
}
