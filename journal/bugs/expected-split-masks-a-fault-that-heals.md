# An expected split hid a real fault that healed between two listings

**Found by:** review of `expect`

**How it showed:** With one build's reducer, a replica got an event wrong in a key that already differed as expected. If a later event overwrote the key before the next listing, nothing was posted.

**Cause:** The reducer gave neither record, and their inputs differed, so the judge took the fault as shared. A listing made up for that only by comparing the key's last values. Failing on the other build's records also got the reducer called wrong, and then its findings were dropped.

**Fix:** A listing compares each event's records once, without the expected paths, and goes on from where the last one stopped. Where they differ even so, a replay says which is wrong. A reducer that gives most recent records but for those paths isn't called wrong.

**Test:** `TestOnlyAFaultPagesInAnExpectedRollout` in `internal/debug/sweep`, whose cases with "heals true" failed in 13 of 72 before the fix.
