# A split is named across a pause that hides an earlier one

**Status: open in part.** Found by the model that made silences refuse answers.

**How it shows.** A replica closes, goes wrong during a stay on a server that is cut off, and comes back from its old snapshot. `bisect` names a later split, and the earlier one only once the stay is sent.

**Cause.** A pause casts no doubt on a later split unless something points to a run in it.

**Fixed** where a peer applied an event that the log lacked, over 10 s before it came back. The fault simulation's test of asking again found that in 1 schedule of 120. `TestASplitIsNotNamedAcrossAPauseInWhichItsRoomRanOn` shows it.

**Open** for a shorter pause, and one in which the room was idle or unloaded. Those have the records of an ordinary move or reload. Refusing them all was built: it took the pages without hashes of `bench fleet` [from 96% to 49%](../missing-runs.md#costs), and was not kept.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestASplitIsNotNamedAcrossAPauseThatMayHoldAnUnheardRun'`
