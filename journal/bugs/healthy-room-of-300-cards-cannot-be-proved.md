# A healthy room of 300 cards ends in exit 2

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** With keys that depend on the state, a stretch of over 256 keys gave "the split could not be proved again".

**Cause.** Past 256 keys a replay got only the event's own, and the others read as absent.

**Fix.** No count has a part in it any more. A replay gets all its stretch's keys if the stretch shows that they depend on the state, and otherwise the event's own. The signs are two records of one event that list different keys, a replay that writes to a key that it wasn't given, and a difference that no fault and no swap accounts for. That last one also mends a healthy room that was refused as `reducer` under `--until`: an event out of range had taken a card out of a cascade's reach on one side, and the other had yet to get the card (`testdata/a_cascade_that_stops_short-700099.json`).

**Test.** `TestAHealthyRoomAgreesHoweverManyKeysItsStretchHas` in `internal/debug/verdict`. In `internal/lab/truth`, `TestPinnedSeeds` has `a_cascade_that_stops_short` 20124, `two_errors_cancel` 20020 and `gaps_among_lives` 9088, and `TestPinnedFeatures` has 8062 and 9006. Each fails without the fix.

**Cost.** A stretch with such a sign costs its events times its keys, also where the narrow replay would have ended equal.

**What failed on the way.** Widening at every fault took 17 s on 5,000 tied keys, against 0.2 s. The first fix kept the limit of 256 and widened only for a new difference, so the limit still changed `healed` and `witnessed` in about 1 generated room of 5,000.
