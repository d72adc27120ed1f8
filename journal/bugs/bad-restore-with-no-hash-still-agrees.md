# A bad last restore with no hash got `agree`

**Found by** a model tester of this round's fixes.

**How it showed.** `bisect` agreed though a last restore had a wrong whole state and no hash, or two such last checks differed with no earlier snapshot.

**Cause.** The search for a hash stopped at a restore, and a state that replay couldn't give passed.

**Fix.** The search goes on into a source with the same events. States that replay can't give are held against each other at equal cuts. A difference is refused as `undecided`.

**Test.** `TestALastRestoreWithNoHashIsHeldToItsSource` and `TestLastStatesWithNoHashAndNoEarlierSnapshotAreHeldToEachOther` fail without the change. The tester's script passes.

**Cost and what is left.** Two texts of one state are refused too, until their records have hashes.
