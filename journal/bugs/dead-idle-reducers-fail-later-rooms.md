# Each reducer that died while idle failed a later room

**Found by** a model tester of the clients (P13).

**How it showed.** A sweeper's eight idle copies of its command were killed, as for memory. The next three splits were posted as `disputed`, with no replica.

**Cause.** An idle copy was handed out with no look at whether it had ended, and its failure was put down to the event. So was a copy that holds states.

**Fix.** A copy whose output has closed with nothing left to read is reaped, and the next is taken.

**Cost.** One `poll` a request or batch.

**Test.** `TestACopyThatDiedWhileIdleFailsNoRequest` in `reducer/process`.
