# A paused peer held up each group's floors for 5 s

Status: fixed

**Found by:** a model tester of the fixes to the nodes. It came with [asking the other homes before taking a floor](a-peers-floor-hides-a-late-tail.md).

**How it showed:** A node that had missed an expiry took 15 to 20 s to be ready while one peer was paused, against 3 s before.

**Cause:** Each group of rooms waited for that peer anew.

**Fix:** After one wait in vain, none waits for that home for half a minute. One that hasn't answered since the start gets a second.

**Test:** `TestAPausedHomeHoldsUpFloorsOnlyOnce` in `internal/capture/node`.

**Cost:** A second more until such a node is ready. During that half minute floors are taken without the home's word.
