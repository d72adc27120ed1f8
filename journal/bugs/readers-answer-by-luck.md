# With a reducer that has two outcomes, `compare`, `rebuild` and `replay` answered by luck

**Found by:** a model tester of pages

**How it showed:** Fourteen runs on one history gave two answers each.

**Cause:** Only `bisect` repeated a replay.

**Fix:** `compare` repeats each room's first difference and a sample of 32 events, and says `nondeterministic`. `rebuild` repeats its first 16 departures and `replay` its first, and both refuse.

**Test:** `TestNoReaderAnswersByLuck` in `internal/cli`.

**Cost:** A reducer command is started up to eight times. Eight copies miss one of two equally likely orders once in 128 times, and an event outside `compare`'s sample can still pass by luck.
