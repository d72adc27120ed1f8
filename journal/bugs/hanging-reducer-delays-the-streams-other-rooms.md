# A hanging reducer delays the stream's other rooms (open)

**Found by** a model tester of pages and alerts (Y9).

**How it shows.** While a command hangs on four rooms' events a second, two thirds of other rooms' splits are posted over 30 s late.

**Cause,** by reading. The stream waits 5 s for a batch of many rooms' replays, and then refers all of them to visits.

**Tried.** Nothing yet.

**Test.** The script `pager/hanging-reducer-delays-the-streams-other-rooms`, which `TestExpectedFailures` in `internal/lab/known` runs.
