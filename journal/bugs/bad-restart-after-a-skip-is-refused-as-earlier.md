# A bad restart after a skip is refused as `earlier`

Status: fixed

**Found by** a model tester of the fixes to verdicts.

**How it showed.** A replica skipped an event, and later restarted from a snapshot with no `from` that had lost a key. Neither fault is named. Both were before the fix below.

**Cause.** Since the fix for [a merge that brings a parent](merge-that-brings-a-parent-is-a-lasting-skip.md), a restore with another state and a cut that claims a hole gets no source, not even its own log.

**Fix.** The snapshot shows that it still lacks the skipped event's effect: it lists the key as it was, or the other keys that differ account for all that its hash has changed. The skip is then named, as one that hasn't healed: see [a restart of a late log](restart-of-a-late-log-passes-for-a-healing.md).

**Test.** `TestABadRestartAfterASkip` in `internal/debug/verdict`. `TestABadMergeOfALateParentIsNoLastingSkip` is the opposite case.

**Cost.** The restore's own drift still has no source to be held against. So if the skip heals and the drift lasts, the answer is the refusal `earlier`.

**What failed on the way.** Taking its own log as the source passed the script, but a healthy room of `TestPinnedMerges` then failed.
