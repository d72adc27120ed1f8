# After a failover, no report said that a run had been sealed

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A server died with unsent records, and its replica went on elsewhere with automatic positions. Once the dead run was sealed, `bisect` gave a bare `agree`. `seal` also gave the live run's end as the place of the seal.

**Cause.** A head told only whether a log's last run was sealed. A seal in its middle took the gap away, and left no trace.

**Fix.** A head and an export list where a run with automatic positions goes on from a sealed one. The report names those places in its text, and as `sealed_after` in its JSON. `seal` gives the end of the run that it has sealed.

**Test.** `TestAReportNamesASealedRunThatAnotherHasFollowed` in `internal/capture/node`.

**Cost.** An export's manifest has one more optional field. The verdict still covers only what was captured, as after any seal.
