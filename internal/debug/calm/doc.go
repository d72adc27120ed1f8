// Package calm compares a room's new blocks as they come, and can only say that they are calm. It names no split:
// whatever it can't account for is left to a visit, whose pass and judge stay the one definition of a split.
//
// It rests on one rule. In a calm room a key's value depends only on the set of events that have been applied to it.
// So it needs no lineages, and one table serves all of a room's logs, through loads and moves:
//
//   - Each record says what its keys held for two sets of events, and must agree with all earlier records (records.go).
//   - Where the records of one event differ, the reducer must reproduce each of them (variants.go, replays.go).
//   - A check must have the hash that its log's records add up to, and a restore the one that the table gives (restores.go).
//
// A set of events is known by the sum of their digests. A [Room] keeps only the events that some log still lacks,
// and the newest (window.go), and the values that short records may rest on (values.go, short.go).
// Where a build is meant to differ, values are compared without those paths (expected.go).
// Beside a listed split, its damaged keys are compared in another way (damage.go).
// How long it waits for such a log is in waits.go. A room that the stream didn't see begin needs a [Seed].
package calm
