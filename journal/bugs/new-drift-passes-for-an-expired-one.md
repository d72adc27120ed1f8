# A new drift passed for an expired one

**Found by** a model tester of questions and alerts (A17).

**How it showed.** It was listed and never posted.

**Cause.** Any later drift on either log restated a drift of no replica.

**Fix.** It does only if its window holds the record that showed the other, in its own log.

**Test.** `TestADriftWithAKeyIsAnOlderOneOnlyIfItsWindowHoldsThat`

**Cost.** The ledger keeps a keyless drift's positions. A key unused since before the old drift still passes for it.
