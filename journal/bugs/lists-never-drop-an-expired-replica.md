# Lists never drop an expired replica

**Status: fixed.** A needless refusal, which [the fix for a closed replica that expires](closed-faulty-replica-expires-into-agree.md) had just brought. Found by a model tester of that change, on the real programs.

**How it showed.** A room's replicas close in turn, one of them faulty, and all expire. The room is loaded from a sound snapshot under new names, and those list only each other. It was refused as `expired` for good.

**Cause.** The room's members include those of any list whose log a later one names, so the first list to close counted for ever. `roster` weighs lists by how far their logs have come, and wasn't asked.

**Fix.** An expired replica counts only while `roster` finds that the latest lists haven't dropped it.

**Test.** `TestTheRunningReplicasListsDropOnesThatHaveExpired`, which failed without the fix, and the tester's script. It costs nothing.
