# A gap after `--until` may hide a rollback into the range

**Open. Found by** a model tester of bounds.

**How it shows.** `--until a:2` stands for a's events there. If b later goes back to an older snapshot and errs inside those events, the range has that split. If b's records of this are lost, the range agrees. The headline does name the positions that were compared, and the gap outside them.

**Cause.** No record can prove a later gap to lie outside such a range. Even one missing position may stand for a whole run.

**What was tried.** Refusing `agree` while another compared log has any later gap takes ten lines, and passes the cases and the verdicts' tests. But where two logs have gaps, as after any crash of a server with two replicas, no range by position agrees any more. The refusal then has no command that answers the rest. One of the tests of bounds demands the opposite too. And a silent or sealed end hides as much, so nearly every old range would be refused in the end.

**What would fix it.** End the range where each log first passes the cut, and give later lives to `--since`. An answer would then never change. But a split between two replicas that both went back could no longer be named by `--until` at its own position, so the bound needs a way to say which passage it means. That changes what a bound is for every reader and for exports, and wasn't built.

**What to do.** Bound the range by a time, or read what the report lists as missing outside it.

**Test.** `TestOpenBugAGapAfterUntilThatHidesARollbackIsNoAgreement`, expected to fail.
