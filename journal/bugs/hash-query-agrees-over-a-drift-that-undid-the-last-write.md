# `bisect --hash` said "behind" of a replica that had applied the event and lost the write

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** A drift put a key back to its previous value. The page's hashes gave `agree: b lacks event a:3`, while plain `bisect` named the drift.

**Cause.** The search allowed for drifts only if a hash was found nowhere. This one was also the running hash of an older place.

**Fix.** A verdict of `behind` is followed by a thorough search, which allows for drifts for both hashes. If that finds other places, those are judged.

**Test.** `TestAHashThatADriftBroughtBackIsNotBehind` in `internal/cli`.

**Cost.** A `behind` on state hashes reads the lineages whole, and twice if they show a drift. This was not timed. The other meanings still take the place that the running hashes give.
