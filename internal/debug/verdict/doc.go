// Package verdict answers the one question: where did a room's replicas first split?
//
// Most splits heal: a later write erases the wrong value. "The hashes differ
// here" is therefore not monotone, and no search can rule out an earlier split
// without one look at every event. The sweeper takes that look as data lands
// (package visit, through watch.go), and a query does the rest.
//
// # Stages
//
// Their order stands in pipeline.go. Each stage's files begin with its name.
//
//	measure       Work out the range on each lineage, and prove it whole or refuse. Package roster says who has left.
//	examine       Resume the sweeper's pass from its last state inside the range, and end it there.
//	              With no sweeper that is the whole history: slower, and the same answer.
//	facts         Say what the records show of each lineage, whichever splits there are.
//	late_parents  Find the events that seem skipped and only came late, and wait for those on their way.
//	collect       Make one finding of each other split, however many pairs have seen it.
//	blame         Find its side at fault.
//	damage        Follow it into the lineages that seem to hold it.
//	causes        Put a split that only echoes a drift down to that.
//	rank          Part the range's splits from older ones, and pick one that no other precedes.
//	gate          Doubt a split that rests on a guess.
//	heal          Prove that it has healed, or that it lasts.
//	describe      Write it up as a culprit.
//	prove         Put that to the checker, package proof, and try the reducer on the events before it.
//	decide        Name the culprit, or refuse. With no split, the files named agree say what that answer needs.
//	annotate      Say who is behind, and how far the answer reaches.
//	unheard       Call the roll, and refuse an answer over which package silence has a doubt.
//
// A refusal may then get a lead (lead.go). A sweeper's visit uses the stages from facts to prove, and then one of its own:
//
//	listing       Choose the room's splits that may be posted, and say what has become of those that were.
//
// Bisecting the checkpoints finds a split that lasts without the sweeper. It
// gives an early lead on an unswept room, and checks the sweeper's word before
// any "agree" (bisection.go).
//
// # Blind starts
//
// Past retention or a gap, or from a snapshot whose source wasn't captured, a lineage starts blind: from a
// cut and a state hash, with each key's first `before` as its value. A stretch is blind if one side has lost
// the record of one of its events.
//
//   - In a blind stretch: a fault is named if it came after all that the other side has lost, or if that
//     side's record of the event shows that it isn't shared. Any other drift or repeat counts only by the
//     difference that it is seen to leave.
//   - Two lineages start unequal at one cut, and nothing that was captured is missing: a `drift`.
//   - Two lineages have had one state hash, by a snapshot or by checks, and then first find different values
//     in a key: a `drift` since then, also if the key's last write has expired. A later check or a page's
//     state hashes name the replica, or else a vote.
//   - Two lineages start blind at different cuts, and a key differs and heals before each has all that the
//     other has lost: the difference is dropped, since a lost event may have touched the key on one side
//     alone.
//   - Any other difference goes back to a blind start, and there is no later culprit: the refusal `expired`,
//     or `earlier` if nothing has expired or `--since` is given.
//   - No split after a blind start: `agree` also needs equal state hashes at the last match, and matches that
//     lead from each lineage in use to each other. Two have none while one lacks events that the other has
//     lost. A replica that is named needs one even if it is out of use. With no marks, a whole state needs a
//     real one, or a snapshot to replay from.
//   - After a gap, until a restore or a check with a cut: nothing says which events the replica has. A range
//     that holds any of those records gets no `agree`, and only a `misapplied` that changed the state is
//     named.
//   - A log with no opening restore, whose events have ancestors that no log holds, or that lacks an origin's
//     first events and finds their keys written: it began in a running room, and what may precede it is never
//     `skipped`. Until it has logged a `check` there is no `agree`, and a healed split is only a `lead`.
//   - Such a log ignores an event, or lacks ancestors of the culprit that a whole log holds: unless another
//     log's values bear out that it had them before, there is no `agree` over the first, and a later split is
//     only a `lead`.
//   - A log with no opening restore finds a value that it didn't write, before its first check: no `agree`
//     until a check or a snapshot in the range gives its hash.
//   - A log has ended and wholly expired: its replica is left out, unless it is named or fewer than two would
//     remain. If it was closed and lacks events, and a live log lists it as a member, there is no `agree`
//     without `--until`: the refusal is `unflushed`.
//
// # Suspects
//
// A split is only a suspect if it rests on one of these guesses (gate.go), given with what would settle
// each in brackets. The refusal is earlier or expired if a start is lacking, and otherwise undecided.
//
//   - Skipped: a log with no opening restore hadn't applied the event before it began (an opening restore).
//     No restore that applies it is this replica's move (from). A snapshot that claims it had it (except). It
//     wasn't on its way when a seal cut the log short (a later --since).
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
package verdict
