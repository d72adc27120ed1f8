# A failover from its own later snapshot hides a replica's lasting skip

Status: fixed

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** A replica skipped an event, was sealed, and went on from its own later snapshot with a plain cut. It stayed unequal, but `bisect` refused as `earlier`, and nothing was posted.

**Cause.** A fix excused a young hole at such a seal, whatever state the replica went on from.

**Fix.** [That fix](failover-after-a-seal-names-a-parent-in-flight.md) was undone, so its bug is open again.

**Test.** The find's script passes. `TestAnOldSkipStaysOneAfterASealAndAFailover` in `internal/debug/verdict` covers the excuse, though not this snapshot.

**Cost.** None known.
