# `bisect` agreed on a closed room that was loaded again on paused servers

Status: fixed; the residue is a limit

**Found by** a model tester that checked clients' histories.

**How it showed.** A room was unloaded everywhere, and loaded again on two servers whose recorders were paused. It split there, and 12 s later `bisect` agreed.

**Cause.** The [roll](agree-over-unheard-move.md) was called only for a replica that lacked events.

**Fix.** It is called for every replica in use whose log has no writer. That takes in nearly all closed rooms, and a killed recorder must not refuse those: a writer that goes on by number elsewhere would never get a verdict. So nodes note on the roll whether a recorder hung up in the midst of its calls, as the kernel does for a killed process. Only one that didn't refuses a room in which nothing hints at a move. That includes a Go server that answers but whose queue is behind, which its vouches tell from a `record`.

**Test.** `TestAClosedRoomMayBeLoadedOnARecorderThatIsCutOff`, `TestAClosedRoomMayBeLoadedInAHostsQueue` and `TestARecorderThatIsKilledKeepsNoClosedRoomFromItsVerdict` in `internal/capture/node`.

**Cost.** Each `agree` on a room with a closed log has the fleet vouch once. While a recorder is paused or cut off, or its machine has vanished, no such room gets `agree` until it is back or `seal` has run. It waits for the slowest Go server's queue, and is refused while one is over 10 s behind.

**What failed on the way.** A connection's end could overtake the last call on it, and the killed recorder then passed for cut off (`TestARecorderThatIsKilledAsItCallsHasHungUp`). So it did once the nodes that had seen its end had restarted, until the others were told too (`TestANodeThatMissedAKillLearnsOfItBeforeTheOthersRestart`). And `tools/faultcheck`, which keeps cutting off recorders, called these refusals needless. The nodes hold the same in its rooms as in the find's, so no product can satisfy both. Its judge now allows this one refusal, while its own log shows a recorder to be cut off.

**Residue.** A cut that closes [all of a recorder's connections](one-reset-connection-makes-a-silent-recorder-pass-for-killed.md) at once, as a failing proxy before it does, reaches the nodes as the same bytes as a kill. `TestNoNodeCanTellAnEndThatItMissedFromACut` plays both pasts. It then refuses only rooms in which a closed replica lacks events. To take both for a cut would refuse every closed room after every kill. The same holds for a `record` that answers, but waits for its input: any idle writer that buffers by blocks leaves half a line, and would refuse every closed room.

**[Rule](../unheard-runs.md).** Both now get `agree` with the closed ends under `unheard`: `TestAnAgreementSaysWhatARecorderThatIsNotWaitedForMayHold`. `TestNoNodeCanTellWhichRoomHalfALineIsOf` plays both pasts of the half line.
