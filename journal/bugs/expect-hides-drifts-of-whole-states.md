# `expect --path '*'` hid every drift of a whole state

**Found by** a model tester of alerts, in 8 of 9 drifts of real Yjs documents.

**Cause.** A whole state's key is `*` and its values are hashes, so the path matched. Splits of events were already exempt, and drifts weren't.

**Fix.** No drift of a whole state is expected, as the manual says.

**Test.** `TestNoDriftOfAWholeStateIsExpected`.

**Cost.** Loading a mended whole state pages.
