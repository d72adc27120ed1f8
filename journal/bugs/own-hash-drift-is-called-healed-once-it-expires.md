# A drift that only own hashes showed was called healed once it expired

**Found by** a model tester of the sweeper's stream, in 7 of 500 generated rooms and on real processes.

**How it showed.** State that only the own hash covers drifted for good. Once that record expired, `splits` said `HEALED yes` and the alert ended, though every newer record had unequal own hashes.

**Cause.** A round of checks was compared only by its state hashes, which such a drift never changes.

**Fix.** A round is unequal if its own hashes are. It settles a drift of own hashes only if each check gives one. Likewise a pass that finds no difference heals such a drift only if every replica in use has lately given an own hash.

**Test.** `TestChecksHealNoExpiredDriftOfOwnHashesUnlessTheirsAreEqual`, with own hashes on events, on checks and on both.

**Cost.** If a product stops giving own hashes, such a split stays unsettled until the room has ended and expired.
