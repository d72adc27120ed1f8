# A replica that returns to a much-loaded room costs the sweeper its marks

Status: open

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** A quiet room had a drift that had healed and expired. Eleven replicas loaded and unloaded it, and the first came back from its own snapshot. The equal replicas were then refused as `expired`, and listed as differing.

**Cause.** [A fix](split-in-a-much-loaded-room-is-not-posted-for-minutes.md) ends the lanes of closed logs past eight. If one goes on, the sweeper goes back to a snapshot, and a quiet room has none within retention. Only the marks knew that the running hashes differ by a healed drift.

**Fix.** None was tried, for lack of time. That fix stays, since without it such rooms' splits went unposted for minutes.

**Test.** `TestOpenBugAReplicaThatReturnsCostsAQuietRoomNoMarks` in `internal/debug/verdict`, which is expected to fail.

**Cost.** None known.
