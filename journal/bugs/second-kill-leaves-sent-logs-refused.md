# After a second kill, the logs taken over from the first were refused for good

**Found by:** model testers of the clients and of histories, independently

**How it showed:** Rooms that had agreed were `unflushed` from the second kill on.

**Cause:** The runs that a recorder had sent and still had to close were kept only in its heap.

**Fix:** Each is an empty queue in that recorder's own spool. The next recorder declares it under its own session, and the later adoption stands.

**Test:** `TestRunsThatWereTakenOverOutliveFurtherKills` in `recorder`.

**Cost:** About 3 KB for each such log until the recorder closes, or a later run of the log ends there. A server that is only ever killed carries them on.

**What failed on the way:** Nothing.
