# A parent that comes a second late pages on-call for a split in a healthy room

**Found by.** A model tester of the connectors.

**How it showed.** A parent that came a second late was posted as `skipped`.

**Cause.** A hole was listed as soon as it had outlasted one visit.

**Fix.** A hole in a log that is still open is listed once it has lasted 10 s by a sweeper's clock. Since when is stored with the listing, so a room that doesn't stay in memory isn't put off for ever.

**Test.** `internal/debug/verdict/listing_test.go`, `TestAHoleAtALiveEndIsListedOnceItHasLasted`. It failed without the fix, and the find's script now passes.

**Cost.** A real skip on a live replica is listed up to 10 s later.

**What failed on the way.** Nothing.
