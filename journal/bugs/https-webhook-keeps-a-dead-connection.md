# An HTTPS webhook was retried on a dead connection

**Found by** a model tester (A13).

**How it showed.** After one connection's packets were dropped, nothing was posted for 16 minutes.

**Cause.** Over HTTP/2 a timeout ends only the stream.

**Fix.** The transport pings a connection that is silent for 5 s, and drops it 5 s later.

**Test.** `TestARetryLeavesADeadHTTP2Connection`

**Cost.** A ping every 5 s on an idle connection.
