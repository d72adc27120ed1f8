# One healthy `batch` event of 1.6 MB takes over 8 GB to replay, and kills every sweeper in turn

**Found by.** A model tester of the guards.

**How it showed.** One healthy `batch` of 1.6 MB took over 8 GB.

**Cause.** Each operation parsed its key's whole value and appended a new one.

**Fix.** A batch reads and writes each key once.

**Test.** `TestABatchWritesEachValueOnce` in `reducer/kv`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Keeping only each key's last bytes would have left the time at operations times size.
