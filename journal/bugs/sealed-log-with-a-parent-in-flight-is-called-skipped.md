# A seal makes a skip of a parent that was on its way

Status: fixed

**Found by.** A model tester of the cluster.

**How it showed.** A server died just after an event had overtaken its parent, and its log was sealed. `bisect` named the healthy replica for `skipped`, and `splits` listed it.

**Cause.** A hole at a sealed end was judged like one at a clean close, though that end is unknown.

**Fix.** A hole that had not lasted 10 seconds by the sealed log's last record is no split, [unless the sweeper saw it last](seal-turns-an-old-skip-into-agree.md). There is then no `agree`: the refusal is `gap`. A page names the skip with its note, as for a silent end. An export keeps such a log to its end.

**Test.** `TestALogThatIsSealedWithAYoungHoleHasSkippedNothing` in `internal/cli` fails without the fix. The find's script passes.

**Cost.** A real skip in the last 10 seconds of a sealed log's records isn't named unless the sweeper had listed it. The records are those of a late parent.
