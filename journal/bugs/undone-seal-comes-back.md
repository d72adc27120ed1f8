# A seal that records had undone came back when a node was lost

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A paused server's log was sealed at 5, and it went on to 10. After `admin remove --lost` the log read as sealed at 10, and `bisect` agreed over a split on it once it was cut off.

**Cause.** A seal's position was the claim's `End`, of which the highest stands. A recorder that begins a new session declares its runs' ends again, and so moved the seal up to its last record. So did the one that sent a dead recorder's spool.

**Fix.** A seal keeps its own position, as an empty range among the claim's jumps. Earlier releases merge and store that unchanged, so a claim's format and the protocol are the same.

**Test.** `TestASealThatRecordsHaveUndoneStaysUndone` in `internal/capture/node`.

**Cost.** A seal that an earlier release made has only `End`, and reads as before. A node of an earlier release refuses the new seal from an operator's credential, so upgrade the nodes first.
