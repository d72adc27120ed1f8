# A room that was mended after its culprit expired pages for ever

**Found by.** A model tester of the connectors' fixes.

**How it showed.** A wrong value on an idle key was mended by hand after its record had expired. Equal checks on every replica settled nothing in a swept room: it stayed listed, and `bisect` refused as `expired`.

**Cause.** A check healed a split only once its change was traced to the key's last record, which was gone.

**Fix.** If what only checks have shown makes the two state hashes equal, the pair's incidents have healed (`mend` in `judge/hashes.go`).

**Test.** `TestChecksSettleASplitThatWasMendedAfterItExpired` and `TestAHashThatUndoesASplitHealsIt` in `internal/debug/verdict`. They fail without the fix, and the find's script now passes.

**Cost.** While a check's change has no key, a query judges all of its last stretches, though an earlier split lasts.

**What failed on the way.** At first a swept query still called a retained split lasting, since it had skipped those stretches.
