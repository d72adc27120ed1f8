# Equal checks didn't settle an unproved split

**Found by** a model tester of the sweeper's fixes.

**How it showed.** After a gap and a resync, all replicas logged equal checks. The alert went on if one more check, or a joiner, came before the next visit.

**Cause.** Only each replica's newest check counted, and every replica in use needed one.

**Fix.** Each replica's newest 16 checks count, unless later ones differ. A replica with no part in the split and no recent check of its own has those of the state that it surely copied.

**Test.** `TestEqualChecksSettleASplitWhateverFollowsThem`.

**On the way.** A first try read only the logs in use, and missed a donor whose log ends where it was copied.
