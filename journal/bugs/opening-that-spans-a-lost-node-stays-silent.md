# A log whose opening is retried across `remove --lost` reads as silent

Status: fixed

**Found by.** A model tester of the cluster.

**How it showed.** With one node dead and another's disk full, servers opened new logs. After `admin remove --lost` all was saved, but on about half the servers those logs were refused as `unflushed` while they stayed open.

**Cause.** The removal begins a new session. The retried opening named it, and the recorder took it for told. But an opening's session doesn't outrank another, so the node that had the first try kept either, and nobody vouches for the old one.

**Fix.** A run counts as told only the session of its first try, so a later one is declared.

**Test.** `TestAnOpeningThatIsRetriedInANewSessionIsVouchedFor` in `internal/capture/node`. The find's script passes.

**Cost.** One more declaration for each such log.
