# A skip of a whole state exits 2

**Found by** a model tester of the fixes on verdicts.

**How it showed.** Once a room's snapshots had expired, a plain skip made `bisect` exit 2 with "the event changes nothing".

**Cause.** The judge's claim took the skipper's state from the replay of its previous event. With no snapshot that has no hash, so the checker didn't see that the peer's record began from the same one.

**Fix.** The claim borrows the peer's value where the hashes are equal, as those of other kinds do.

**Test.** `TestASkipNeedsNoSnapshot`, seen to fail without the fix. The tester's script passes.
