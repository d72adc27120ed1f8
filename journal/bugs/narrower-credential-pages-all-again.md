# A narrower credential pages for every listed split again (open)

**Found by** a model tester of the sweeper's fixes.

**How it shows.** The only sweeper is restarted with a credential for a prefix and the same webhook. It posts each listed split once more.

**Cause.** Each prefix has its own ledger, so that one's webhook can't swallow another's pages. A ledger doesn't say which webhook was told.

**Why it is open.** Taking over the wider ledger while none of its sweepers runs was considered, and not built: a tenant with another webhook would lose pages, which is worse. A fix needs the ledger to name its receiver without giving away a secret URL.

**Test.** `TestARestartWithANarrowerCredentialPostsNothingAgain`, expected to fail.
