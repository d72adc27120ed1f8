# Four queries of one room stopped capture for all (open in part)

**Found by** a model tester of stalls (D14).

**How it showed.** Three nodes on one core took 120,000 records a second. Four `bisect`s of a room that had been loaded 20,000 times
cut that to under 25,000, and acknowledgements took 28 s and rose.

**Cause.** Searches for checkpoints and times passed no admission, and reads were charged only for the bytes of their replies.
Each call opened a large block for a small answer, and the scheduler shares cores by goroutine.

**Fix.** Searches wait their turn with reads, and both are charged for their time. A reader past its allowance gives way to packs
as an export does. So does a sweeper, by its own more patient gate. Nodes' calls never do, since openings wait for them.

**Test.** `TestSmallRepliesThatTakeLongGiveWayToPacks`, which fails once time isn't charged. It covers the admission, and the find's script the
node: in one run acknowledgements took 2.6 s at most.

**Cost.** A question that takes over a second of a node's time then has half its cores, and queues with exports.

**Since then** heads and marks take turns too, in [one scheduler](../one-scheduler.md).

**Did capture get dearer?** The script's own load once proved too much for one core where eaa506e6 just held it. At a tenth of that rate, on the same two cores in turn, the nodes took 13.6 s of CPU in 30 s against 13.1, and the recorders 11.9 against 12.1. That is one run each, and shows no large change.

**At its full load** the script has now passed, in one run: 111,000 to 133,000 records saved a second, and acknowledgements within 1.5 s.

**Open.** Its script, D14, showed again in three runs of three, on e0e3f7ef and later: acknowledgements took up to 14 to 17 s. The cores were shared, and the script once found them too slow for its load. On the same cores b9afdfe7 passed, in one run, so it may be a regression. That wasn't traced.
