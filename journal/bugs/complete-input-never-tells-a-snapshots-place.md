# `record --complete` withheld a snapshot's place while its input was open

**Found by.** A model tester of the journal's suspicions.

**How it showed.** A writer that waited for the `from` hung.

**Cause.** Lines with no position are held until the input ends, and a run got its tag only when it was opened.

**Fix.** A held run's tag is chosen as its first line is read, and its records are counted as they are held.

**Test.** `TestACompleteInputIsToldItsSnapshotsPlacesWhileItIsOpen`, which hangs without the fix.

**Cost.** An input that then fails has been told places in runs that are never saved. A complete input's checks are kept even if another recorder has gone on with the log.
