# `--quick` named a snapshot whose cut claims too much

**Found by** a new case for one of the gate's premises.

**How it showed.** Two logs opened at one cut, and one snapshot lacked a late parent that the cut claimed. The full verdict refused, with the drift as its suspect. `--quick` named the drift.

**Cause.** Bisection judges a window that ends where the hashes first differ. The record that applies the parent lies past that.

**Fix.** A drift between two states that only their cuts say should be equal doesn't stand outside its window, so the full pass decides.

**Test.** `TestASnapshotIsNoDriftIfAnEventThatItClaimsThenChangesIt` in `internal/debug/verdict`, which failed before.

**Cost.** `--quick` is no quicker for a spoiled snapshot with no `from`.
