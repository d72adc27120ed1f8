# A resync erased a rejected event

**Found by.** A model tester of the fixes to regressions.

**How it showed.** One build rejected an event and was resynced. `bisect` agreed, where eaa506e6 named the event.

**Cause.** `restore` dropped the [held rejections](rejected-attempt-is-recorded-as-applied.md) unrecorded.

**Fix.** It records them first, as a snapshot and a close do.

**Test.** "a resync doesn't erase an event that one replica rejected", in the Node package. It failed without the fix.

**Cost.** An attempt that is rejected before a restore counts as an event, as in eaa506e6.
