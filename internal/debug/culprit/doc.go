// Package culprit writes a finding up as a report.Culprit, and has it proved. It owns all that a report says of one split,
// but for its healing (package heal) and its side at fault (package finding).
//
//	describe*.go      Its keys, positions, window, outcomes, builds, tags and other readings. These decide nothing.
//	prove_again.go    Putting its claim to the checker, package proof: as it is named, or later from a case.
//	prove_reducer.go  Whether the reducer is the replicas' own.
//	prove_keys.go     Whether the replay that convicts had all the keys that it needs.
//	backstop.go       Whether the replica that it names may only have loaded the fault, by that replica's records alone.
package culprit
