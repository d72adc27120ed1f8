# A `--since` from before an outage passed over a sealed tail

**Found by.** A model tester, on real processes.

**How it showed.** A bound after a log's last saved record, but before its server was cut off, got `agree` or a later culprit.

**Cause.** A seal was in the range only if the record before it was.

**Fix.** What is missing at a seal or in a pause lies in the range, unless that began after the log went on, or after the seal. From level 2 a seal keeps its time. An older one has that of its recorder's write-off, if any.

**Test.** `TestARangeHoldsASealedTailUnlessItBeginsAfterTheSeal`, and the tester's script.

**Cost.** A `--since` must lie after the seal, however long before that the server died.
