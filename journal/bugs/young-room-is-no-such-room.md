# A room inside the unflushed window was called a wrong call

**Found by** a model tester that checked clients' histories.

**How it showed.** A room's first records waited in a recorder that was cut off, and `bisect` exited 2 with "no such room". With no fault the same happened in a room's first 100 ms.

**Cause.** The client said so whenever no node had a claim.

**Fix.** It first [calls the roll](agree-over-unheard-move.md) and looks again. If a recorder is silent the answer is a refusal. `bisect` does the same for a replica that it doesn't find.

**Test.** `TestARoomThatIsOnItsWayIsNoWrongCall` in `internal/capture/node`.

**Cost.** A mistyped name exits 3, not 2, while a recorder is silent. That refusal names no range.
