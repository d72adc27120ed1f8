# A burst of connections stopped all saving for good

**Found by:** a model tester of bad input and guards

**How it showed:** Connections with no credential took every descriptor. Each store failed with EMFILE, and stayed so.

**Cause:** Accepting had no bound, and any failure but a full disk or a rotten index was final.

**Fix:** The limit of open files is shared out: half to clients, an eighth to handshakes, an eighth to the index and a sixteenth to the metrics. The oldest handshake makes way after a second. A failed store tries some writes each second, and is opened again once they work, with a pause that grows to a minute. Only EIO stays final.

**Test:** `TestConnectionsAreBoundedAndIdleOnesKeepNobodyOut` in `internal/cluster/wire`, and `TestAStoreIsMendableJustWhenWritesWorkAgain` in `internal/capture/store`.

**Cost:** A node refuses clients beyond half its limit of files.

**What failed on the way:** Nothing.
