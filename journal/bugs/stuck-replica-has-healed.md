# A replica that can't get past an event had "healed"

**How it showed.** Replica b misapplied an event, rolled back, and did both again. The report said `healed: true`, and listed b as late. The second failure wasn't mentioned.

**Cause.** No lineage in use held the damage, which was all that healing asked.

**Fix.** After a second failure, `healed` is `null` until the replica has the event and is rid of each attempt's damage. `behind` gives the attempts. [The options](../guesses-and-healing.md#a-rollback) are in the journal. `TestAReplicaThatFailsAnEventAgainHasNotHealed` has it.
