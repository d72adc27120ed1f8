# A held state got one event's timeout for 512

**Found by** a model tester of hosts. The query ended with exit 2.

**Cause.** A request for many events had the timeout of one.

**Fix.** When such a request times out the state is loaded again, and from then on events go singly. A timeout for each event was written first, and dropped: a hung reducer would have taken hours.

**Test.** `TestEachEventOfAHeldStateHasTheWholeTimeout`. The find's script passes.

**Cost.** One timeout is waited out, and then each event takes a round trip.
