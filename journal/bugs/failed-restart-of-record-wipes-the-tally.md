# A failed restart of `record` wiped the tally

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** `record` died before it had read a closed room's second session, its restart failed, and the server was killed. The next server sent the spool, and `bisect` agreed, though that session had split.

**Cause.** The package zeroed the dead spool's tally as it started the next program, which had no spool yet.

**Fix.** The package never zeroes a tally, and marks each new opening in the former one too. The next `record` deletes that once its own counts: when the nodes have heard it, or its spool has all the lines that waited. That is before it adopts the dead spool, so an ordinary restart needs no seal. A first fix only went back to the former tally after a failed start, which left a kill during the start open.

**Test.** "a closed room's answer, after the kill of a server that is": "failing to restart record", "restarting record" and "loading as it restarts record". Each failed without its fix.

**Cost.** A server that is killed during a restart, or after a failed one, counts as silent if any line waited.
