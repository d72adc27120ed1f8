# A slow reducer got four repeats, and a sound replica was blamed

**Found by** a model tester of pages and cases (T7).

**How it showed.** With a command that takes 2.5 s to start, 23 of 216 calls stopped at four replays with one outcome, and 13 of those blamed a replica.

**Cause.** The repeats had two seconds, start-up included, and what they had seen by then counted as proof.

**Fix.** Whatever blames or clears gets all 64, with no deadline. They run eight at once, one in each copy. Only the searches that can at most turn a refusal into a dispute keep their two seconds, and a repetition that they cut short isn't reused for a culprit.

A longer deadline that ends in a refusal was the other way. It would leave a slow reducer's users with no answer and nothing to change, while the wait is already bounded by `--reducer-timeout` for each replay.

**Cost.** A reducer that takes 1 s for an event now adds 8 s for each distinct record of a culprit, where it added 2 s in all, and more on fewer than eight cores.

**Test.** `TestASlowReducerGetsAllItsRepeatsBeforeAReplicaIsBlamed` in `internal/debug/verdict`.
