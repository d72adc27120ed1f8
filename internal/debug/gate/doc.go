// Package gate owns one fact: whether a split rests on a guess. Each kind of split rests on a few premises, listed in gate.go,
// and one that no record proves turns the answer into a refusal, with the split as its suspect.
//
// The gate does nothing else: it drops no finding, and changes no rank, link or healing. So a mistake here can
// refuse needlessly, but never convict or agree. Mend a false culprit with a premise, not with an excuse in the judge.
// But where the records do settle it, mend the package that misread them. Whatever takes a roll call, and any other split
// that missing records may hide, is for package silence.
//
//	start*.go                          A log with no opening restore began empty.
//	untraced.go                        It is the same split whichever source a snapshot had that no `from` leads to.
//	snapshot.go, sources.go, restart.go,
//	unlinked.go, unsent.go, claims.go  A restore came from where it seems to, and had the events that its cut claims.
//	blind.go, votes.go                 The other side didn't make the same change unseen.
//	seams.go, seal.go,
//	missing_tails.go                   No record was lost where a run or the range ended.
//	rounding.go, rejections.go,
//	whole_states.go                    Replay had all that the replica had.
//	rank.go                            No split that a guess hides comes before this one.
//	later.go                           A listing's later split isn't an earlier one, seen through a guess.
//
// # Suspects
//
// A split is only a suspect if it rests on one of these guesses, given with what would settle
// each in brackets. The refusal is earlier or expired if a start is lacking, and otherwise undecided.
//
//   - Any: a snapshot with no `from`, or one that can't be read, came from where it is linked to (from, the source's records).
//   - Skipped: a log with no opening restore hadn't applied the event before it began (an opening restore).
//     No restore that applies it is this replica's move (from). A snapshot that claims it had it (except). It
//     wasn't on its way when a seal cut the log short (a later --since). A replica that lent the hole, and got the event
//     after a rollback, had gone without it for its grace (more records in that time).
//   - Duplicate: the replica had the event, as only a cut says, and no restore in between lacked it (except,
//     from).
//   - Drift: a log with no opening restore began without that value (an opening restore). Two logs that open
//     at different cuts were equal until then (from). A snapshot's difference didn't arise in a late log, in
//     a source that can't be read, or in an open log that has yet to reach its cut (from, the source's
//     records). Past a blind start, the others hadn't made the same change, or no recorded key is why own
//     hashes differ (a check that lists the state).
//   - Content: the payloads are why a whole state's outcomes differ, though replay can't show it (a
//     snapshot).
//   - Order: neither event came again from before its log (an opening restore).
//   - Misapplied: an event that changed nothing was no redelivery from before the log (an opening restore). A
//     key that it leaves out held what a guessed source says (from). A payload that the reducer rejects is
//     wrong for the replica's build too (--build-cmd; this refusal is reducer).
package gate
