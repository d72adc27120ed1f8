// Package finding turns what a pass saw between pairs of lineages into the room's splits, one Finding each.
//
// It owns these facts, each in the files that begin with its name:
//
//	collect       Which splits there are: one for all the pairs that saw it, named where it arose, and none that only a replay's luck showed.
//	blame         Which replica is at fault, if the records or a vote convict one.
//	causes        Which splits only echo a drift or a skip, and so are named by that.
//	damage        Which lineages seem to hold a split still. That only chooses what to name: a wrong `healed` is mended in package heal.
//	rank          Which splits lie in the range or before --since, also for --quick, and which of some is the earliest.
//	older         How a difference from before the range, or from a blind start, is refused.
//	last_records  Whether two lineages' own last records differ.
//
// Collect settles the first three. It doubts no split, which is package gate's job, and writes no report.
//
// # Blind starts
//
// Past retention or a gap, or from a snapshot whose source wasn't captured, a lineage starts blind: from a
// cut and a state hash, with each key's first `before` as its value. Each rule of those has its owner:
//
//   - Here: two lineages that have had one state hash, and then first find different values in a key, have a `drift`
//     since then. A later check or a page's state hashes name the replica, or else a vote. Any other difference
//     that goes back to a blind start leaves no later culprit, and is refused as `expired` or `earlier`.
//   - Package lineage: whether a log with no opening restore began in a running room.
//   - Package judge: what counts in a stretch of which one side has lost a record. A fault does if it came after all that
//     the other side has lost, or if that side's record shows that it isn't shared. Any other counts only by the difference
//     that it is seen to leave. Two lineages that start unequal at one cut have a `drift`.
//   - Package gate: whether the unknown start would explain a split, or hide an earlier one.
//   - Package agree: what more an agreement needs: equal hashes at the last match, matches that lead from each lineage
//     in use to each other, and a check or a snapshot where a log began late or has had a gap.
//   - Package roster: whether a log that has ended and wholly expired is left out.
package finding
