# A hand-off dropped the only copies, during read errors

**Found by** the model that extended the fault simulation, by reading. Another showed it in a test.

**How it showed.** Both holders of a room were drained while their reads failed for 40 s. Its records were gone for good.

**Cause.** The homes had to show only what the node could read.

**Fix.** While it [still tries a block again](passing-read-errors-end-a-log-that-is-sent-again.md), they must show the damaged records too.

**Test.** `TestNoRoomIsHandedOffWhileItsOnlyCopiesMeetReadErrors`, which failed without the fix.

**Cost.** Such a drain takes a minute longer. Records of which no copy could be read for that long were still given up, until [a later fix](long-read-errors-in-a-drain-lose-records.md).
