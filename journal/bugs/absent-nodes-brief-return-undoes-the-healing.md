# An absent node's brief return undid its healing

**Found by.** A model tester of the admin commands.

**How it showed.** It got its rooms back beside a second dead node, and died again. Every room was refused.

**Cause.** Giving rooms back never asked whether the others are up.

**Fix.** It now waits for them, and `status` says so.

**Test.** `TestAnAbsentNodeGetsItsRoomsBackWhenAllAreUp`. It failed without the fix, and the script now passes.

**Cost.** Beside a node that stays down, the rooms go back only by `admin activate`.
