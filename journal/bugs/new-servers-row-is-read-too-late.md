# A new server's row is read too late (open)

**Found by** a model tester, with five servers on the Go recorder and a sound PostgreSQL registry.

**How it shows.** A server starts, and can't reach the nodes. It loads a room, so `Log` writes a row and returns, and its replica goes wrong. For about 2 s `bisect` says `agree`, with no `silence`, also of a closed room whose members are listed. Then the nodes read the row, and the room is refused.

**Cause.** A roll call reads the registry only to pass over a known recorder that hasn't answered. If all those answer, it succeeds without the rows, and a server that no node has heard is known by nothing else. In a fleet of over 32 the registry goes first, but a muster that follows after 150 ms can overtake a slow read.

**Why it is open.** Every roll call would have to read the room's rows, and wait for that. A database that hangs would then add 1.6 s to each `agree`, which `TestADeadRegistryCostsNothingWhileAllAreHeard` forbids. A shorter wait would only make the miss rarer.

**Test.** `TestOpenBugANewServersRowCountsAtOnce` in `internal/capture/node`, expected to fail.
