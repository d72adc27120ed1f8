# An `end` line behind a partition leaves its log open

**Status: open.** Found by a model tester, on five nodes.

**How it shows.** A killed recorder's last records lie on one home and a spare. The next recorder reaches neither, ends the log, and reports success. Once the partition is over, the log is silent and not closed. If the partition ends first, it closes.

**Cause.** Not traced.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAnEndClosesALogWhoseLastRecordsAPartitionHid'`
