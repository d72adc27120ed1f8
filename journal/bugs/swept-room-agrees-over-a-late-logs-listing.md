# A swept room agrees though a late log's check lacks an event's effect

Status: fixed

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** A log with no opening restore lacked an event that the other applied, and its first check listed the key without that event's effect. The unswept room is refused as `earlier`, and the swept one agrees.

**Cause.** The judge compares a key at its events, and leaves idle keys to the state hashes. A log with no opening restore has no hash until its first check. So nothing compared its keys with another late log's listing, in a check or in an opening restore.

**Fix.** The pass notes each late lineage's first listing. Before `agree`, and before a report that all has healed, that is held against what a log with no hash left in the keys (`verdict/lacked.go`). A key that still differs gives the refusal `earlier`.

**Test.** `TestAListingIsHeldAgainstALogWithNoHash` in `internal/debug/verdict`, and `TestALateLogsFirstListingIsHeldAgainstWhatItLacks` in `internal/lab/truth`.

**Cost.** Where one log has no restore and no check, and a late one lists its state, each query that would agree reads the first as far as that listing.

**What failed on the way.** Nothing. The unswept room agreed too, unless the listing happened to precede the record that showed the event to be lacking.
