# Loads that migrate took minutes

**Found by** a model tester of stalls.

**How it showed.** With 150 loads that each added a field, a room of 1,200 lines had no verdict after 40 s of CPU.

**Cause.** Each new load showed a guess about one ended lane to be wrong, so the pass began again once for each pair of loads.

**Fix.** After such a guess the next loads of that source are expected to change the key too, twice as many each time.

**Test.** `TestLoadsThatMigrateDoNotSendThePassBackForEachPair`. It fails without the change. The tester's script passes, with 15 s of CPU on a crowded machine.

**The second cause.** Each ended lane was judged against each other, over all their unmatched steps, so the work grew by the cube of the loads.

**Its fix.** With more than eight lanes, a pair is judged without the equal steps with which both begin, and without a tail that shows no new key. The tester's script now takes 1 s of CPU. With that applied to every pair, the specimens and 1,337 generated rooms got no wrong answer.

**Its test.** `TestLoadsThatMigrateCostNoMoreThanTheirSquare` counts allocations, and failed while one of the two passes lacked the fix.

**What is left.** The work still grows by the square, and pairs with own hashes, whole states or `--until` aren't trimmed.
