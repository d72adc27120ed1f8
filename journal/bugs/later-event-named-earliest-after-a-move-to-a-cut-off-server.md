# A later event was named as the earliest, while the first split lay with a paused server

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** b moved to a paused server and misapplied a:7 there. c later misapplied a:10, which `bisect` named.

**Cause.** The [roll](agree-over-unheard-move.md) was called only before `agree`.

**Fix.** It is also called before a split, if a replica in use has no writer and lacks the culprit and an event that ranks before it. A recorder that is [paused or cut off](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md) then makes that split the lead of a refusal.

**Test.** `TestASplitIsNotTheEarliestWhileACutOffRecorderMayHoldOneBeforeIt` in `internal/capture/node`.

**Cost.** Such a split waits for the fleet to vouch once.
