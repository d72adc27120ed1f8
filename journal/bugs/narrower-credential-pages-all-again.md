# A narrower credential paged for every listed split again

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** The only sweeper was restarted with another prefix and the same webhook, and posted each listed split once more.

**Cause.** Each prefix has its own ledger, which didn't say which webhook was told.

**Fix.** A ledger has a digest of its webhook's URLs, headers and form: 32 bits of PBKDF2, since readers see it. A sweeper adopts the posts in a newer ledger with its own digest. A small mark names the last ledger that had a prefix, so a wider credential works too.

**Test.** `TestARestartWithANarrowerCredentialPostsNothingAgain`, `TestAWebhookGetsEachSplitOnceWhateverPrefixItsSweeperHas`

**Cost.** Up to three more reads when a sweeper first opens a room's ledger.
