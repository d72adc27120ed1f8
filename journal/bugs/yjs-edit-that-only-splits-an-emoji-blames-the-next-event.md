# A Yjs edit that only split an emoji got the next event blamed

**Found by** a model tester of the clients and connectors.

**How it showed.** A format that changed nothing ended inside an emoji. Yjs spoilt both halves and gave no update, and a peer's next insertion was called `misapplied`.

**Cause.** The hash took in only transactions with an update, and the next event read its neighbours again.

**Fix.** After local transactions the hash takes in each text that they split. If that changes it with no update, a check is logged.

**Test.** "an edit that only spoils an emoji is a drift, and no fault of the next event" and "an edit that spoils an emoji away from what it writes is the one that is named", which both failed without the fix.

**Cost.** A look at a few characters for each split.
