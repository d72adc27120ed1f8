# A room that has not been swept takes a full scan

Status: open

**Found by.** The project's own benchmarks, before the fixes in this folder. They have not been run again since.

**How it showed.** An unswept query passes over 250,000 events a second: half an hour for 400 million, where the brief asks for minutes.

**Cause.** No search of hashes can rule out an earlier split, so something must look at every event once. See [unswept-scan.md](../unswept-scan.md).

**Fix.** None was tried: it takes work on speed. Nothing is lost, and no answer is wrong.

**Test.** `splitpoint bench room big --events 400000000 --truth big.json`, and then `splitpoint bench verdicts --truth big.json`, on a cluster with no sweeper. A query should take under two minutes.
