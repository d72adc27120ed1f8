# An agreement didn't say that a replica which had left may have come back

**Found by** a second reading of the rule for silent heirs.

**How it showed.** Replica c closed, and the lists dropped it. It came back on a server that was cut off, and went wrong there. `bisect r a c` and `bisect r` agreed, with nothing under `unheard`.

**Cause.** Only the ends of replicas in use counted as places for a run that no node knows.

**Fix.** `runAfterLeaving`: the end of every compared log with no writer is such a place.

| Option | Result |
| --- | --- |
| Refuse | Not built. Such a replica is out of use, and every deploy leaves the same records, so they are no hint. |
| List it only if it is named | Not built. The whole room's answer compares it too. |
| Have all recorders vouch from now on, for any that has left | Not built. Every live room with a deploy behind it would wait as long as a closed one. |
| **List it after 10 s of silence, and at once in an agreement for which it is named** | Chosen. The first waits for no recorder. |

The price is one more call to the nodes in a room that a replica has left, and a longer `unheard` while a recorder is silent. Neither was measured. Pages pay nothing.

**Test.** `TestAnAgreementListsWhereAReplicaThatLeftMayHaveComeBack` in `internal/capture/node`.
