# An erased room spoilt a file's other rooms for good

**Found by** a model tester. With no `pos`, the healthy room was left unclosed, and saved twice by the second try.

**Cause.** A complete input stopped at every error but expiry.

**Fix.** An error that no correction of the lines would mend costs only its log. A denial keeps its identity on the way from the nodes.

**Test.** `TestAnErasedRoomCostsACompleteInputNoOtherRoom`, `TestARoomOutsideThePrefixIsDeniedToTheRecorderToo`.

**Cost.** None.
