# A tenant's sweeper that goes back to eaa506e6 pages again

**Closed:** there is no way back to eaa506e6 any more, and 98968dba reads each prefix's ledger. Found by a model tester of the alerts.

**How it shows.** A sweeper with a prefix is restarted on eaa506e6, and posts again each split that it found on this release.

**Cause.** Each prefix now has its own ledger, and eaa506e6 reads the one that all shared.

**Why it stayed.** No fix was built. Writing the shared ledger too would bring back the worse bug, in which one sweeper's post kept another's webhook from getting the split.
