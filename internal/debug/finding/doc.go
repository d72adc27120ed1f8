// Package finding turns what a pass saw between pairs of lineages into the room's splits, one Finding each.
//
// It owns these facts, each in the files that begin with its name:
//
//	collect       Which splits there are: one for all the pairs that saw it, named where it arose, and none that only a replay's luck showed.
//	blame         Which replica is at fault, if the records or a vote convict one.
//	causes        Which splits only echo a drift or a skip, and so are named by that.
//	damage        Which lineages seem to hold a split still. That only chooses what to name: a wrong `healed` is mended in package heal.
//	rank          Which splits lie in the range, and which of some is the earliest.
//	last_records  Whether two lineages' own last records differ.
//
// Collect settles the first three. It doubts no split, which is package gate's job, and writes no report.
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
package finding
