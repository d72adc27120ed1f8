# `agree` over a cut-off move with no close

**Found by** a model that [read the changed tests](../second-reading-of-the-last-checkers.md) (B23).

**How it showed.** A replica that lacked no event moved to a server that was cut off, and drifted there. Its old log stayed open on a recorder that vouched. `bisect` agreed, with a warning.

**Cause.** The nodes know the same as if the replica were idle, and the answer took it for that.

**Fix.** While a recorder is silent, `agree` needs a record from each running replica that was made after the question began, and arrived after that. A host that checks on demand gives one, and one that has dropped the replica doesn't. A range that ends before the silence needs none. An export goes by the moment at which it began. The rule is in `silence/running.go`.

**Cost.** Beside a silent recorder that no registry covers:

| The room's hosts | Before | Now |
| --- | --- | --- |
| Check on demand | `agree` | `agree`. Within 5 s of the last question it waits for the next check, 6 s at most, and an export made then is refused. |
| Don't, and wrote within 5 s | `agree` | It waits up to about 6 s for their next records. |
| Don't, and are idle | `agree`, with a warning | Refused at once, with a range that answers |

A host that goes on checking a state that it has left behind still passes for the replica. Both copies then run.

**Tests.** `TestAMoveWithNoCloseAndAnIdleReplicaGetNoAgreementBesideASilence` replaces the test that demanded the warning. `TestChecksOnDemandGetAnAgreementBesideASilence` and `TestARangeThatEndsBeforeASilenceNeedsNoChecks` show what still answers.
