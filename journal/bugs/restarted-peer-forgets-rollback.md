# A restarted peer forgot the wear that it had witnessed

**Found by:** a model tester of the operator's tools

**How it showed:** A node was rolled back, and the peer that had seen it further on had restarted. The node was ready, and a saved room was denied.

**Cause:** A peer's wear was written down at most every 30 s, and not at a stop.

**Fix:** Each growth goes into the index at once. A clean stop keeps it, and a crash loses only the seconds since the index's last flush.

**Test:** `TestAPeerRemembersWhatItWitnessedJustBeforeItStopped` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Nothing.
