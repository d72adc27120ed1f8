# A live pair agrees while the source of a resync is unsent

**Status: open.** Found by a model tester, whose case with closed logs is refused by now.

**How it shows.** Replica y resyncs, with no `from`, from records that z has yet to send. `bisect ROOM x y` agrees while x and y run, and names a split once z's records come.

**Cause,** by reading. `internal/debug/lineage` lets a restore await records only by its `from`.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestALivePairDoesNotAgreeWhileAResyncsSourceIsUnsent'`
