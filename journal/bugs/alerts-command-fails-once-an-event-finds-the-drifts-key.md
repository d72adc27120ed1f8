# An alert's command stopped proving its drift

**Found by** a model tester of questions and alerts (A36).

**How it showed.** `--incident` found nothing once an event had touched the key.

**Cause.** The name needed the old position or tag.

**Fix.** A tagged name also fits a drift whose window holds its position, or that explains the own hashes there. An exact fit comes first.

**Test.** `TestAnAlertsNameFitsItsDriftOnceTheKeyShows`

**Cost.** None.
