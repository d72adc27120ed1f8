# Very many splits or gaps make a query slow

Status: open

**Found by.** The project's own benchmarks, before the fixes in this folder. They have not been run again since.

**How it showed.** With a million unhealed splits a query took 16 s and 1.7 GB. A query with bounds takes time by the square of a room's gaps, and past 1,000 gaps the room isn't swept.

**Cause.** Every query loads all unhealed splits, and each gap begins a life that is held against the others. See [verdict-cost.md](../verdict-cost.md).

**Fix.** None was tried: it takes work on speed. Nothing is lost, and no answer is wrong.

**Test.** `splitpoint bench room big --shape many-splits --events 8000000 --truth big.json` with `splitpoint bench verdicts --truth big.json`, which should take 250 ms; and `splitpoint bench limits gaps`.
