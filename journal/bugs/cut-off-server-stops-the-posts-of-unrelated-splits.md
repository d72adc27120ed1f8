# While a server was cut off, splits that it couldn't explain weren't posted in reopened rooms

Status: fixed

**Found by** a model tester of the fixes to the roll.

**How it showed.** A log was opened again with no restore during an unrelated cut. A duplicate, a content split or a drift well inside the new run was neither listed nor posted.

**Cause.** The sweeper [held back](move-through-a-cut-off-server-is-called-skipped.md) every kind but `misapplied`, anywhere in such a run.

**Fix.** It holds back no `duplicate`, `content` or `order` either, and a drift only if its key was last touched before that run.

**Test.** `TestASplitThatOneRunShowsIsListedWhileARecorderIsCutOff` in `internal/capture/node`.

**Cost.** A repeat is listed even if the unheard run rolled the replica back, and handed it on with no restore.
