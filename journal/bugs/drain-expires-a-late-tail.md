# A drain expired a late tail long before its time

Status: fixed

**Found by** a model, by reading. It was a lead.

**How it showed.** With two copies, one home was full while a gap was filled, and let the records after the gap expire. The other kept them for the tail, and was drained. The tail was then `expired` on every node, at under half its retention.

**Cause.** [Before it takes a peer's floor](a-peers-floor-hides-a-late-tail.md) a node asked only the other homes whether they keep the records, and passed over one that was silent. So the new home took the floor, and the draining node saw that no home lacked anything.

**Fix.** It asks all candidates, and nodes that are draining or leaving. If one is silent, it takes no floor in a log that has records within their retention before where readers would begin.

**Test.** `TestALateTailOutlivesTheDrainOfTheOneHomeThatWaitedForIt` in `internal/capture/node`, with a case for each half.

**Cost.** A refill asks up to three nodes about the rooms that have floors, where it asked one, and any that are draining. A floor that is passed over is taken when the room next changes, or when the node that has it hands the room off.

**What failed on the way.** The log's pieces don't show such a tail: the run that has expired no longer says that it had jumped those positions, and so supplies them.
