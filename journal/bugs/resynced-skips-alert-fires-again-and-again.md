# A resynced skip's alert fired again and again

**Found by** a model tester of questions and alerts (A4).

**How it showed.** After a resync with no `from`, `HEALED` turned from yes to unknown whenever an event was in flight, and each turn paged.

**Cause.** That healing is proved only where the logs end level. Each listing forgot the last one's proof, and the ledger fired again for anything but `true`.

**Fix.** By [the rule](../only-a-proof-ends-an-incident.md), unknown changes nothing: a listing keeps its proof of a healing, and only `false` fires a resolved alert again.

**Test.** `TestAnEventInFlightDoesNotUndoAListedHealing` and `TestOnlyNewDamageFiresAResolvedAlertAgain`. Both failed without the fix.

**Cost.** None.

**Not done.** `bisect` proves each healing anew, and still says `null` there while an event is in flight. It should go by the equal checks.
