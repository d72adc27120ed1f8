# A late parent that was applied on a cut-off server was called `skipped`

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A replica moved to a server that was cut off while a parent was late, and applied it there. The sweeper listed a skip, a refusal gave it as a lead, and if the replica moved on, `bisect` named it.

**Cause.** A hole at the end of a closed run was taken as final, though a run that no node knows may fill it. Neither the sweeper nor the search for a lead called the roll, and a verdict did so only if the replica lacked other events too.

**Fix.** A skip waits for the roll if its log has no writer and still lacks the event, or has [an unproved start](stay-on-a-cut-off-server-leaves-no-gap.md). That holds for any bounds, and for a lead. The sweeper waits where the hole ends at such a start, or at a close after a `check`.

**Test.** `TestALateParentMayBeAppliedOnARecorderThatIsCutOff` in `internal/capture/node`.

**Cost.** While a recorder is cut off, a real skip in a closed room is refused, with no lead.

**Limit.** The sweeper lists a hole at once if its log closes [with no `check`](sweeper-pages-a-late-parent-on-a-cut-off-server-if-the-log-closed-with-no-check.md), with or without a fault. That entry goes when the parent comes.
