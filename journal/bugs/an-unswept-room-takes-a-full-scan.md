# A room that has not been swept takes a full scan

Status: open

**Found by.** The project's own benchmarks, before the fixes in this folder.

**How it showed.** An unswept query passes over 250,000 events a second: half an hour for 400 million, where the brief asks for minutes.

**Cause.** No search of hashes can rule out an earlier split, so something must look at every event once. See [unswept-scan.md](../unswept-scan.md).

**Fix.** In part. [Collation](../collating-and-jumping.md) spreads a plain room's scan over all cores, at about 1.3 µs of CPU an event: [18 s for 223 million on 16 cores](../a-week-unswept.md). A hot key, short lives or a fault in a long partition still go by rounds. Sweepers take first the rooms that someone asks about. Nothing is lost, and no answer is wrong.

**Test.** `splitpoint bench room big --events 400000000 --truth big.json`, and then `splitpoint bench verdicts --truth big.json`, on a cluster with no sweeper. A query should take under two minutes.
