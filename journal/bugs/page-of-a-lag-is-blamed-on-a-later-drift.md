# The page of a mere lag is blamed on a drift that came much later

Status: fixed

**Found by.** A model tester of the fixes to `--hash`.

**How it showed.** A replica was 0.2 s behind at the page, and lost that key ten minutes and two equal checks later. The report put the drift in the reported hash.

**Cause.** The search for drifted hashes tried each drift at every earlier record of its lineage.

**Fix.** It tries one only from the last record that gave its key, or the last check.

**Test.** `TestALagIsNotBlamedOnADriftThatCameAfterACheck` in `internal/cli`.

**Cost.** None known.
