# `--since` named a skip from before the range, or refused over a key that had healed

Status: fixed

**Found by:** a model engineer who checked answers against the big room's truth

**How it showed:**

1. In `bench room mv --with moves --seed 3 --events 10000`, `--since a:6259 --until a:6700` named c's skip of a:2. So did the range before it. The truth wanted a later drift.
2. In `bench room all --with all --events 10000`, `bench documents bisect all b a --since a:9790` was refused as `earlier` on a key that both replicas had overwritten before the range.

**Cause:** A position stands for a cut, and on another log later events may overtake some of the cut's. Both findings came from taking all that follows the first such event to be in the range.

1. The skip's first descendant on c lay past the cut, and its second inside it.
2. The overwrite was in the cut, but had been overtaken on b. The fallback compared whole state hashes at the cut, which didn't prove the two equal.

**Fix:**

1. If a skipped event is in the cut and the record that first shows it is not, the range before is judged, and the skip is left out just if that has it. Only such a query pays for the second verdict.
2. A split healed before the range if the healing records are of the cut's events, and each later event that both sides had applied by then found the same values on both.

**Options for the skip:** In 20 generated rooms of each scenario, the room was cut at 900 places near a skip that was its culprit, and both halves were asked.

| The skip is left out if | Both name it | Neither does | Of those, the first half agrees |
| --- | --- | --- | --- |
| Its first descendant is in the cut, as it was | 183 | 19 | 0 |
| Its lineage has heard of it by its last record of the cut | 3 | 27 | 2 |
| The range before has it, as chosen | 0 | 19 | 0 |

The second rule failed because a narrower range may learn of a skip at a later descendant, where the event changes nothing. In each of the 19, one half is refused.

**Test:** `TestASkipBelongsToTheFirstRangeThatShowsIt`, `TestASkipThatTheRangeBeforeFindsHarmlessStaysInRange` and `TestASplitThatTheBoundsEventsHealedRefusesNoLaterRange` in `internal/debug/verdict`. The two rooms above give the drift and `agree`.

**What stays:** Both halves can name a `duplicate` whose repeat lies past the cut, or an event that is disputed or applied again in the range. A record of that split is then in the range, so it is no earlier split.
