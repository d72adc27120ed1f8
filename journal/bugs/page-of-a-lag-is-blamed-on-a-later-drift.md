# The page of a mere lag is blamed on a drift that came much later

Status: fixed

**Found by.** A model tester of the fixes to `--hash`.

**How it showed.** A replica was 0.2 s behind at the page, and lost that key ten minutes and two equal checks later. The report put the drift in the reported hash.

**Cause.** The search for drifted hashes tried each drift at every earlier record of its lineage.

**Fix.** It tries one only from the last record that gave its key, or the last check.

**Test.** `TestALagIsNotBlamedOnADriftThatCameAfterACheck` in `internal/cli`.

**Cost.** None known.

**What failed on the way, later.** Any check at first ended the time in which a drift was tried. If a hash had shown two drifts as one, a page with only the first was then nowhere. Now only a check that leaves no drift unaccounted for does, and the record that finds the drift proves it even where the verdict from there on refuses. `TestAPageIsNotPutBeforeARecordThatFoundTheKeySound` in `internal/cli` has both.
