package analysis

import (
	"example.com/splitpoint/internal/debug/culprit"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/gate"
	"example.com/splitpoint/internal/debug/heal"
)

// Analysis is a pass's findings, with the stages that answer questions about them. A verdict, a listing and a survey each begin with one.
type Analysis struct {
	*finding.Set
	Gate      *gate.Gate
	Healer    *heal.Healer
	Describer *culprit.Describer
}

// Run runs the stages that go over every split. The later ones may read many records for each,
// so they are asked only about those that an answer needs. SplitsBefore is as in finding.Collect.
func Run(in *facts.Input, passed facts.PassResult, splitsBefore func() ([]*finding.Finding, error)) (*Analysis, error) {
	established, err := facts.Establish(in, passed)
	if err != nil {
		return nil, err
	}
	found, err := finding.Collect(established, splitsBefore)
	if err != nil {
		return nil, err
	}
	a := &Analysis{Set: found, Gate: gate.New(found)}
	a.Healer = heal.New(a.Gate)
	a.Describer = culprit.NewDescriber(a.Gate, a.Healer)
	return a, nil
}
