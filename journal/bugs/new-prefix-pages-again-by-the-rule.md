# A new prefix pages again by the rule

**Found by.** A model tester of the alerts.

**How it showed.** With no webhook, a sweeper that was given a prefix dated all old splits anew, in the metric that pages.

**Cause.** Ledgers of other prefixes were adopted only for a webhook.

**Fix.** Having no webhook counts as having the same one.

**Test.** `TestAPrefixMakesNoSplitNewWithoutAWebhook`, seen to fail without the fix.

**Cost.** One or two more reads when a room's ledger is first loaded.
