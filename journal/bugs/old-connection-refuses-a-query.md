# A connection from before a node's restart got a query refused

Status: fixed

**Found by** CI: `TestANodeStartsWhateverItCannotRead` failed about one run in a hundred, on a busy machine.

**How it showed.** One node was dead and another had just restarted and was ready. A reader that had been connected to both was told that too few nodes could be reached.

**Cause.** The reader hadn't yet noticed that its old connection had ended, and sent its call there. The poll took that failure for the node's. Delaying that notice by 300 ms made the test fail every time. After a real power cut no notice comes at all, until the reader writes.

**Rule.** Only a new connection, or silence, can fail a call. One whose working connection is closed or reset is made once more (`wire.ErrHungUp`, in `client.start`). A dead node refuses the new connection at once, so no refusal gets slower. Having the test wait would have hidden the bug.

**Test.** `TestAConnectionFromBeforeARestartRefusesNothing`.
