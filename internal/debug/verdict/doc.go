// Package verdict answers the one question: where did a room's replicas first split?
//
// Most splits heal: a later write erases the wrong value. "The hashes differ
// here" is therefore not monotone, and no search can rule out an earlier split
// without one look at every event. The sweeper takes that look as data lands
// (package visit, through watch.go), and a query does the rest.
//
// This package is the query's driver. It reads heads, waits, calls the roll, and runs the stages of package analysis
// as often as that takes. It owns no fact about a lineage or a split: only what to wait for, which short cuts to trust,
// and which of the splits to name. pipeline.go has the order of its steps:
//
//	measure   Read a head, and have package facts work out the range. verdict.go and waits.go say what is worth a wait.
//	examine   Resume the sweeper's pass from its last state inside the range, and end it there.
//	          With no sweeper that is the whole history: slower, and the same answer.
//	claim     Choose the splits to name: the earliest, the first that lasts, and the one that was asked for.
//	annotate  Say how far the answer reaches.
//	unheard   Call the roll for package silence.
//	lead      For a refusal, find the narrower questions that have an answer.
//
// The steps give a claim, or the first doubt against it. Package ruling then decides, once, in conclude.
//
// Bisecting the checkpoints finds a split that lasts without the sweeper. It
// gives an early lead on an unswept room, and checks the sweeper's word before
// any "agree" (bisection.go). For --quick it is the answer, unless package gate doubts the split
// or package finding says that it may precede --since.
package verdict
