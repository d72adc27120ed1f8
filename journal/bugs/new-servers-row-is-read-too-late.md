# A new server's row was read too late

**Found by** a model tester, with five servers on the Go recorder and a sound PostgreSQL registry.

**How it shows.** A server starts, and can't reach the nodes. It loads a room, so `Log` writes a row and returns, and its replica goes wrong. For about 2 s `bisect` says `agree`, with no `silence`, also of a closed room whose members are listed. Then the nodes read the row, and the room is refused.

**Cause.** A roll call reads the registry only to pass over a known recorder that hasn't answered. If all those answer, it succeeds without the rows, and a server that no node has heard is known by nothing else. In a fleet of over 32 the registry goes first, but a muster that follows after 150 ms can overtake a slow read.

**Fix.** A roll call that everyone has answered reads the room's rows too, unless it is a sweeper's. It waits for a slow registry in full. Only a node whose last read of it failed gives it just 25 ms, so a dead one costs 1.8 s until the nodes have found that out, and under 0.1 s from then on. A registry that can't be read leaves the roll to decide, as before.

**A test that was replaced.** `TestADeadRegistryCostsNothingWhileAllAreHeard` asked in the instant that the table hung, and allowed 100 ms. Nothing tells that from a table that takes 400 ms and has such a row. It now allows the first answer 2.1 s, and holds the next five to 100 ms.

**Test.** `TestANewServersRowCountsAtOnce` in `internal/capture/node`, in a small and a large fleet, and with a slow registry. Its first case failed without the fix.
