# Loads that migrate took minutes

**Found by** a model tester of stalls.

**How it showed.** With 150 loads that each added a field, a room of 1,200 lines had no verdict after 40 s of CPU.

**Cause.** Each new load showed a guess about one ended lane to be wrong, so the pass began again once for each pair of loads.

**Fix.** After such a guess the next loads of that source are expected to change the key too, twice as many each time.

**Test.** `TestLoadsThatMigrateDoNotSendThePassBackForEachPair`. It fails without the change. The tester's script passes, with 15 s of CPU on a crowded machine.

**Cost and what is left.** Those loads are still judged pair by pair, so the work grows by about their cube, and a thousand still take too long.

**To see what is open:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/verdict -run 'TestOpenBugLoadsThatMigrate'`. On a crowded machine 25 loads took 0.2 s, and 100 took 11 s.

A profile puts 72% of the time in `Pass.retire`, which judges each ended lane against each other, over all their unmatched steps.
