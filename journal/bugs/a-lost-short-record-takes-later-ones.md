# If every copy of a short record is lost, later ones go with it (open)

Status: fixed in part. Only fresh records still do.

**Found by** the tests of short records, as the price of that design.

**How it showed.** A block rotted on all three nodes before its period was merged, or at any time in a period that stayed short. Up to 1,023 sound, acknowledged records after it were then refused as `chain` too. No answer was wrong.

**Cause.** A short record leaves out the values that earlier ones gave.

**Fix.** Every merged block now stands alone. So does a fresh one, if its node has cores to spare. [Two designs were measured](../blocks-that-stand-alone.md).

**Test.** `TestRecordsOutliveTheLossOfEveryCopyOfAnEarlierBlock` in `internal/capture/node`, and `TestAMergedShortBlockOutlivesTheLossOfTheOneBefore` in `internal/capture/store`.

**Cost.** A lightly loaded node takes 15% more CPU on small values, and 60 to 70% more on JSON. A short merge takes half as long again, and 2% more bytes. [Quiet rooms with large values](quiet-rooms-with-large-values-swell-until-their-merge.md) take far more disk until their merge.

**What is open.** Records rest on earlier ones while they are in a draft, which is a minute at most. If all homes are loaded, they do until their merge. Either design would triple the store's CPU at the peak, which three small nodes don't have.

**Expected to fail.** `TestOpenBugALoadedNodesFreshRecordsOutliveTheLossOfAnEarlierBlock` in `internal/capture/node`.
