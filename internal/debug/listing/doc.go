// Package listing says what the sweeper has to tell of a room: the splits that may be posted, and what has become of those that were.
// It asks the same stages as a verdict, about more splits. It owns only what a single verdict has no need of:
//
//	listing.go      Which splits are listed, and how briefly.
//	holes.go        How long the sweeper has seen a hole, and roll_calls.go the roll calls that package silence asks for.
//	sources.go      Whether the source of a snapshot that seems to drift has more to send.
//	healing.go      Whether a side is known to have gone out of use, by the word of all the recorders.
//	unsettled.go    What has become of a split that was listed, and no longer is.
//	unexplained.go  Whether replicas differ though no split can be named, with suspects.go for what may be why, and gaps.go.
//	expected.go     Which splits an expectation explains, and masked.go whether those hide a real one.
//	shapes.go       The shape of a culprit's payload, by which incidents are grouped.
//
// Its Driver has the clock, and does the waiting. Package visit says when to list, and stores the result.
package listing
