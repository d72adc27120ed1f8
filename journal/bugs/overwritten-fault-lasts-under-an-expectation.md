# Under an expectation, a fault that had been overwritten still lasted

**Found by** a model tester of alerts.

**How it showed.** A bug cut a title, and the next event set it again. Only the expected field still differed, and the fault's alert fired on.

**Cause.** Healing goes by a key's whole value.

**Fix.** A listed split no longer lasts once all the keys that keep its incidents open differ only at expected paths. A mend's label doesn't count for that. [That went too far](expectation-lists-a-lasting-skip-as-healed.md), and was narrowed.

**Test.** `TestAFaultThatIsOverwrittenLastsNoLongerForAnExpectedDifference`.

**Cost.** `bisect` knows no expectations, and still calls it lasting. The check of the logs' last records may leave the row's healing unknown.
