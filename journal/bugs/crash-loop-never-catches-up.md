# A server in a crash loop never caught up after an outage

Status: fixed

**Found by** a model tester of stress.

**How it showed.** A server with 600 logs gave its lines again from the last acknowledgement at each start. It was killed 12 times while the nodes were down, and then every 10 s. On one core for the nodes and the recorder, no life got any log's newest lines saved, and the dead spools only grew in number.

**Cause.** Each dead spool is a run of every log, with a few new records. None had a checkpoint, so each opening read all earlier runs, one call each. Each comparison read them so too, and again after it had renewed them: 19 reads in all for one comparison.

**Fix.** A later run's first record has a checkpoint. A walk over short runs reads them in one call. A comparison is repeated only if the answers to its renewals show that something has expired. That left one read, and the server caught up in its fifth life.

A dead recorder's run is now compared with the one before it, which the same recorder has just saved, and opened from that alone. So only a log's first and last runs ask the nodes, and the server catches up in its second life.

**Test.** `TestManyShortRunsAreGoneOnFromWithNoReadAndComparedInOne` and `TestDeadSpoolsThatRepeatEachOtherAreComparedWithNoCall` in `internal/capture/node`.

**Cost.** Each such run still takes about 1.3 ms of the nodes and the recorder, so a server that makes runs faster than that falls behind. The one above makes one in 17 ms. Past 256 records a log that are given again, each run asks the nodes as before.
