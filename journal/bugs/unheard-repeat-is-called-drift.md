# A repeat in a run that no node knew was called a `drift`

Status: open

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** A replica applied an event again on a server that was cut off, and moved on with a faithful snapshot. `bisect` named a `drift` at that restore, and a `duplicate` once the server was heard.

**Cause.** The restore was held against its own log, which lacked the unheard run.

**Fix.** Before naming a `drift` at a restore that begins a counted run, the debugger [calls the roll](agree-over-unheard-move.md).

**What is left.** The same servers that no node remembers. The records are then those of a bad load after a plain restart, which is a `drift`. The find's script cuts its server off as it starts, and so shows the bug unless that server's first call has got through. With a second's pause before the cut it passes.

**Test.** `TestARepeatOnARecorderThatIsCutOffIsNoDrift` in `internal/capture/node`.

**Cost.** Such a drift is refused while any recorder is silent.

**Expected to fail.** `TestOpenBugARepeatOnAServerThatNoNodeHasHeard` in `internal/capture/node`.
