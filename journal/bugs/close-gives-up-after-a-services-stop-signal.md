# `recorder.close()` gave up 5 s after a service's stop signal

**Found by.** A model tester of hosts.

**How it showed.** With the nodes paused and the whole process group signalled, `close()` rejected.

**Cause.** `record` saved for only 5 s after a signal.

**Fix.** Those seconds now begin once a host that has said its last word no longer reads the output.

**Test.** "a close outlasts an outage, though the stop signal has reached record too", which failed without the fix.

**Cost.** Such a stop lasts as long as the outage, or until the service is killed.
