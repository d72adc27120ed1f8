# Emptied node answers the roll call alone

**Found by** a model tester of suspected faults.

**How it showed.** `bisect` agreed over a split on a server that was cut off, on the word of one emptied node.

**Cause.** A roll call failed only if no node answered, and a node answered whatever its standing.

**Fix.** Only a ready node answers a roll call or a muster, and those that don't must be too few to save a record.

**Test.** `TestAnEmptiedNodeAloneEndsNoRollCall`, which fails without the fix. The tester's script passes.

**Cost.** With two nodes faulty, an answer that needs the roll is `unavailable`. See [the rule](../missing-runs.md).
