# The manual's deploy gate passed a candidate that throws

**Found by:** a model tester of the mending commands

**How it showed:** Every room was `refused`, which the gate lets pass.

**Cause:** A throw never blames a replica, and `compare` took that over, though it judges the reducer.

**Fix:** `Result.Verdict` takes a throw on the real inputs that leaves another outcome for a difference. A guess still isn't one.

**Test:** `TestACandidateThatThrowsDiffers` in `internal/cli`.

**Cost:** None.
