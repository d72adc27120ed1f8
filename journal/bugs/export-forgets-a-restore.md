# An export agreed over a split that a restore of all nodes had lost

**Found by:** a model tester of backups and exports

**How it showed:** A retention later the cluster still refused, and its export agreed.

**Cause:** The file didn't keep when retention begins, so it dropped restores and seals by a shorter rule than the cluster's.

**Fix:** The manifest has `retained`, and the file asks the cluster's rule.

**Test:** `TestAnExportKeepsARestoreOfAllNodesForAsLongAsItsSourceDoes` in `internal/capture/node`.

**Cost:** One more field. v0.6 ignores it, and so refuses such a file where its seal or restore has expired.
