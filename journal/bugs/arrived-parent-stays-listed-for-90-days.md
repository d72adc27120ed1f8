# A skip whose event had arrived stayed listed for 90 days

**Found by** a model tester of questions and alerts (A2).

**How it showed.** A parent came 17 s late. Its skip left `splits`, and came back a minute later as a past incident of unknown healing, while `bisect` agreed.

**Cause.** Nothing told the nodes that a kept split had been withdrawn, and any kept one that wasn't listed passed for expired.

**Fix.** By [the rule](../only-a-proof-ends-an-incident.md), a listing names the skips that whole records no longer hold. The archivist marks their facts as withdrawn, and no list or link shows those.

**Test.** `TestASkipIsWithdrawnOnceItsEventComes` failed without the rule. `TestAKeptSkipIsWithdrawnOnceItsEventComes` follows it to the nodes of a real cluster.

**Cost.** The facts gain an optional field. An earlier release ignores it, and shows the incident as it did.

**Crowded out.** A listing also follows up to 256 splits that made way for others, and their kept facts take their healing: `TestASplitThatIsCrowdedOutIsFollowedUntilItHeals`, `TestAKeptSplitThatWasCrowdedOutTakesItsHealing`.

**Not done.** Past those 256, the healing stays unknown. Skips that an earlier release withdrew stay as past incidents.
