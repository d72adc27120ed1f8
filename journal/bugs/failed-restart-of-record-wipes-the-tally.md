# A failed restart of `record` wiped the tally

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** `record` died before it had read a closed room's second session, its restart failed, and the server was killed. The next server sent the spool, and `bisect` agreed, though that session had split.

**Cause.** The package zeroes the dead spool's tally as it starts the next program, which has no spool yet.

**Fix.** If that program ends without having taken its own tally, the former one counts again.

**Test.** "a closed room's answer, after the kill of a server that is failing to restart record", which failed without the fix.

**Cost and what is left.** A server that is killed after a failed restart counts as silent if any line waited. Still open: a kill of both between the start of the next program and its taking the tally (the case "restarting record" is marked so). Zeroing later wasn't tried: the next program may adopt the dead spool first, and an ordinary restart would then need a seal. `record` should zero the former tally itself.
