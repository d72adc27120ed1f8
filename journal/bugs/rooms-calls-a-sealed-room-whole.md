# `rooms` called a sealed room whole

**Found by.** A model tester of every promise.

**How it showed.** After a seal and a reload, `rooms` said "whole", `replicas` "none", and `cat` and `replay` exited 0, where `bisect` refused as `gap`.

**Cause.** They went by the missing positions, and a seal leaves none.

**Fix.** `scope.SealedEnds` gives each reader those places. A listing refuses one that has records of its range on both sides.

**Test.** `TestASealsGapOutlastsAnEndAndShowsToEveryReader`, which fails without the fix.

**Cost.** `cat`, `replay` and `history` exit 3 across a seal. `verify` still speaks only of what was saved.
