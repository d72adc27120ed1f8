# A room was refused while its new home was about to start

**Open** for a node that takes over 3 seconds to start.

**Found by** schedule 283000103 of the fault simulation, in 2 runs of 92.

**How it showed.** One node stopped while another was being added, and a whole room was refused as `unavailable`.

**Cause.** A map names a new node before that can start, so for 3 ms two of the room's three homes were down. A reader waited for a node that was catching up, but not for one that had yet to listen. 7b500f78 does the same.

**Fix.** A reader that lacks a majority also waits its 3 seconds if a node says that the room is still moving. None of 130 runs failed after that, though only two came near the moment.

**Test.** `TestAQueryWaitsForANewHomeThatIsAboutToStart` in `internal/capture/node`.

**Residue.** A node that is added and not started is a node that is down. If another fails meanwhile, the rooms of both are refused. Giving it rooms only once it runs would end that, and wasn't built. On paper, `add` could enter it as absent, which the nodes' permit undoes once it runs. But the permit has one absent node, undoes nothing while another is down, and takes seconds, in which the released steps `add`, start, `remove` would be refused for giving up a zone.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run TestANodeThatIsAddedAndNotStartedIsNoFault`
