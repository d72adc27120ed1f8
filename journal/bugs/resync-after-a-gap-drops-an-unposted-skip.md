# A resync after a gap drops an unposted skip

**Found by.** A model tester of the alerts.

**How it showed.** A proved skip waited for the webhook. Its replica lost a line and was resynced, and the skip was never posted.

**Cause.** A post was owed only if the split was left unsettled, not if it was settled in the same visit. A new sweeper read an unlisted room's ledger only for Alertmanager.

**Fix.** The listing says that it has settled a split, which then is owed. Every sweeper with a webhook reads such ledgers.

**Test.** `TestASplitThatIsSettledUnpostedIsPostedAfterARestart`, seen to fail without the fix. Only the tester's script has the other formats.

**Cost.** One more visit, at a takeover, of each room whose report has just ended.
