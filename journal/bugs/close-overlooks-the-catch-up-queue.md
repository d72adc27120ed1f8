# `Recorder.Close` closed logs over the host's queue

**Found by:** a model tester who followed up leads in capture

**How it showed:** A log was closed at event 9 of 10, and `bisect` agreed.

**Cause:** Only vouching called `CatchUp`.

**Fix:** `Close` calls it first. If it fails, the logs stay unclosed and `Close` says so.

**Test:** `TestCloseWaitsForTheHostsQueue` in `recorder`.

**Cost:** A host's `CatchUp` must still return during its shutdown.

**What failed on the way:** Nothing.
