// Package analysis has the order of the stages that a verdict, a survey and a sweeper's listing share:
//
//	facts.Input → facts.Facts → finding.Set → gate.Gate → heal.Healer → culprit.Describer
//
// Each stage is a package that imports only earlier ones, and changes none of their values.
// This package owns one fact: whether the findings show that a lineage was worked out wrongly, so that the pass must begin again (links.go).
package analysis
