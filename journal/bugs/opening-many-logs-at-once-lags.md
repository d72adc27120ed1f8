# Opening a fleet's logs at once lags by more than 10 s

Status: open

**Found by.** The project's own benchmarks, before the fixes in this folder. They have not been run again since.

**How it showed.** Waits reached 13 s on twelve nodes, and 14.7 s on fifty as 2.4 million logs opened.

**Cause.** Each opening is a claim on a quorum. See [sharding.md](../sharding.md).

**Fix.** [Openings are batched, and made once](../deploys.md). That shortens the waits, but not always to 10 s. Nothing is lost, and no answer is wrong.

**Test.** `splitpoint bench load --small --replicas 3,4,5 --warm-up 0s`, at 250,000 records a second for each node. The longest acknowledgement should be under 10 s.

**Opening them again was far slower.** When a deploy handed over 24,000 to 48,000 logs at once, a model tester saw waits of 28 to 122 s, on nodes with one to four cores in all. As many new logs took 3 to 6 s. After the fix 24,000 took 13 to 32 s, on two busy cores.
