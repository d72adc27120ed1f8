# `recorder.close()` closed logs with no last check

**Found by.** A model tester of hosts.

**How it showed.** A drifted Yjs room got `agree`.

**Cause.** Only a log's own `close` checked it.

**Fix.** The recorder checks each open log, and waits for room between them.

**Test.** "closing the recorder checks each open log a last time", which failed without the fix.

**Cost.** A shutdown lists every open state.
