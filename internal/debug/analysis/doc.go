// Package analysis has the order of the stages that a verdict, a survey and a sweeper's listing share:
//
//	facts.Input → facts.Facts → finding.Set → gate.Gate → heal.Healer → culprit.Describer
//
// Each stage is a package that imports only earlier ones, and changes none of their values.
// This package owns no fact. It hands what the findings show of links and starts back to package lineage (links.go),
// which says whether they were taken wrongly, so that the pass must begin again.
package analysis
