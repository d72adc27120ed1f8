# A recorder that started on the same machine took a paused one off the roll

Status: fixed

**Found by** a model tester of the clients.

**How it showed.** A replica had moved to a paused server and split there. After a short `record` of another room on that machine, the refusal turned into `agree`.

**Cause.** A recorder with nothing left to send answered for every earlier one on its spool folder, also one whose spool it had found locked.

**Fix.** A vouch names the spools that its recorder found and hasn't sent, and [those stay on the roll](agree-over-unheard-move.md).

**Test.** `TestANeighbourOnItsSpoolFolderDoesNotAnswerForARecorderThatItFoundAlive` in `internal/capture/node`.

**Cost.** Nine bytes in each vouch for each neighbour.
