# A muster passes over the one node that still waits

Status: fixed

**Found by** a test that was written for another change, of [how long a silent node is waited for](../time-to-a-page.md#a-node-that-has-gone-silent).

**How it showed.** A server started in a zone that was cut off with one node, loaded a closed room and split it. For the next two seconds or so the room agreed, though the debugger reached that node. With a registry that could be read, the run's row refused it.

**Cause.** A muster gives the last node half a second. That node waits for a recorder until it is overdue, which takes longer, so its answer never counted. The full roll call had [the same bug](recorder-on-one-nodes-roll-is-not-waited-for.md), and its test asks only after 15 s.

**Fix.** Half way through that time the last node is asked whom it still waits for, which it says at once.

**Test.** `TestANewRecorderThatOneNodeKnowsRefusesAtOnce` in `internal/capture/node`.

**Cost.** Where one node's muster takes 250 ms longer than the others', the question may go on to a full roll call.
