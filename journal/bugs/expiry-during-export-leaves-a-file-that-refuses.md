# An export that expiry overtook left a file that refused

**Found by.** A model tester of the project's own known limits.

**How it showed.** The file of a healthy room had a hole.

**Cause.** Expired records were noted as missing after those already copied.

**Fix.** The log begins where its source now does. If retention takes the planned end too, the export begins again with the newest records.

**Test.** `internal/cli/overtaken_test.go`, `TestAnExportFollowsRetention`, and `TestAnExportThatRetentionOutrunsCopiesTheNewestRecordsFirst` in `internal/debug/archive`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Moving the start alone failed the script: on its slow link the copy never caught up with retention.
