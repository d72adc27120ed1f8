# A replica that faithfully loaded a snapshot was blamed while its source's run was unheard

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** A replica misapplied an event on a server that was cut off. Another started from its snapshot, with no `from`, and was named for a `drift`.

**Cause.** A third log with the same cut was taken for the snapshot's source, and that guess convicted the loader.

**Fix.** That of [the healthy replicas whose capture began later](healthy-replicas-blamed-when-their-capture-begins-later.md): such a `drift` names no replica unless two others outvote it.

**Test.** `TestALogThatOpensLaterIsNotBlamedForAnothersFault`.

**Cost.** Until the server is heard, the report has a `drift` with no replica, and not the event.
