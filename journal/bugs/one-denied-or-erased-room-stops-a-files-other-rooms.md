# A denied or erased room stopped a file's other rooms

**Found by** a model tester. A few of the other room's 30,000 records were saved.

**Cause.** A complete input stopped at every error but expiry.

**Fix.** An error that no correction of the lines would mend costs only its log. A denial keeps its identity on the way from the nodes.

**Test.** `TestAnErasedRoomCostsACompleteInputNoOtherRoom`, `TestARoomOutsideThePrefixIsDeniedToTheRecorderToo`.

**Cost.** None.
