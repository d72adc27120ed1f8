# An `end` line behind a partition left its log open

**Found by.** A model tester, on five nodes.

**How it showed.** A killed recorder's last records lay on nodes that the next couldn't reach. That one ended the log, which read as silent once the partition was over.

**Cause.** An end held only if no record lay past where it found the log, so that a writer which goes on isn't ended.

**Fix.** It also holds if each open run's last record is over a second older than the end, and no older than that run.

**Test.** `TestAnEndClosesALogWhoseLastRecordsAPartitionHid`.

**Cost.** Records whose host gave them times from before their run still need a second `end`.
