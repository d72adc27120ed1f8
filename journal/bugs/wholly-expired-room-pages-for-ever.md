# A room whose closed logs have wholly expired goes on paging

**Found by.** A model tester of the connectors' fixes.

**How it showed.** A split room whose closed logs had all expired stayed listed as unexplained.

**Cause.** [The new entry](unexplained-split-is-in-no-list.md) didn't ask whether any replica was left.

**Fix.** A room with no open log and no record has none.

**Test.** `internal/debug/verdict/listing_test.go`, `TestARoomThatIsWhollyGoneIsInNoList`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
