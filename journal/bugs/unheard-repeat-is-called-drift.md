# A repeat in a run that no node knew was called a `drift`

Status: fixed; the residue is a limit

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** A replica applied an event again on a server that was cut off, and moved on with a faithful snapshot. `bisect` named a `drift` at that restore, and a `duplicate` once the server was heard.

**Cause.** The restore was held against its own log, which lacked the unheard run.

**Fix.** Before naming a `drift` at a restore that begins a counted run, the debugger [calls the roll](agree-over-unheard-move.md).

**What is left.** A server that has never reached a node. No fix is possible: `TestNoNodeCanTellAServerThatItNeverHeardFromNone` plays one past in which that server repeats an event, and one with no such server, in which the state is loaded wrongly after a plain restart. The nodes have the same rolls, claims and records in both, and the right answers are `duplicate` and `drift`. The `drift` names the right replica and the right place in both. To refuse both would leave no bad load named that has no provenance. The find's script cuts its server off some 80 ms after it starts, and so shows the bug only when that server's first call is slower.

**Test.** `TestARepeatOnARecorderThatIsCutOffIsNoDrift` in `internal/capture/node`.

**Cost.** Such a drift is refused while any recorder is silent.

**[Rule](../unheard-runs.md).** An answer covers the runs that have reached the nodes. This `drift` names no event, and is true in both pasts.

Such a drift now has [a second reading](unheard-repeat-is-a-drift-with-one-reading.md).
