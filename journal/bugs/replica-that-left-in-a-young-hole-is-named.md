# A replica that left in a young hole was named while a recorder was cut off

**Found by** a second reading of the rule for silent heirs, whose control was a closed log.

**How it showed.** Replica c closed while a parent was late, and the lists dropped it. It got that parent on a server that was cut off. `bisect` named a skip on c, and agreed once the server was heard.

**Cause.** The skip counted as healed, since c was out of use, so no roll was called for its end.

**Fix.** `leftWithout`: a young hole with which a log ends is weighed whether or not it counts as healed. What this costs in refusals was not measured.

**Test.** `TestLeavingInAYoungHoleMakesNoSkipWhileARecorderIsCutOff` in `internal/capture/node`.
