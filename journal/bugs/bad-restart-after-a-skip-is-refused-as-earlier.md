# A bad restart after a skip is refused as `earlier`

Status: open

**Found by** a model tester of the fixes to verdicts.

**How it showed.** A replica skipped an event, and later restarted from a snapshot with no `from` that had lost a key. Neither fault is named. Both were before the fix below.

**Cause.** Since the fix for [a merge that brings a parent](merge-that-brings-a-parent-is-a-lasting-skip.md), a restore with another state and a cut that claims a hole gets no source, not even its own log.

**Fix.** None. The earlier fix stays, since a false culprit is worse than a refusal. To tell the two apart needs the keys of the event in the hole.

**Test.** `TestOpenBugABadRestartAfterASkip` in `internal/debug/verdict`.

**Cost.** None.

**What failed on the way.** Taking its own log as the source passed the script, but a healthy room of `TestPinnedMerges` then failed.
