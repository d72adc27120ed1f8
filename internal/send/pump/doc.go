// Package pump is the inside of a recorder. It takes records into the spool, and moves them
// from there to the nodes. Package recorder is its public face, and has the tests of the whole.
//
// A run is one recorder's spell of writing one log. Its work has four parts:
//
//   - A [Log] numbers the host's records and spools them, on the host's goroutines.
//   - A writer has the run's state (state.go). In each round the pump asks next
//     (next.go) what the run needs, and does that (round.go).
//   - The sender (sender.go, stream.go) moves entries, and knows a run only as an
//     outbox with offsets. Package flow tells it how much may go.
//   - Recovery (recover.go, revive.go, inherit.go) makes runs of what dead recorders have left.
package pump
