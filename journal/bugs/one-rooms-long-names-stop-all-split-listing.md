# One room with very long `reducer` or key names keeps every sweeper from checking in, so no room's split is listed

**Found by.** A model tester of the guards.

**How it showed.** One room with builds' names of 20 MB kept every sweeper from checking in.

**Cause.** A listing held names in full, and a room's report travels as one message with the heartbeat.

**Fix.** A listed split has at most 64 keys, and names are cut at 256 bytes and end with a digest, so groups stay apart. A finding has at most 16 builds.

**Test.** `internal/debug/verdict/listing_test.go`, `TestLongNamesAreListedShort`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
