# Withdrawing an expectation made a lasting fault look expired

**Found by** a model tester of alerts.

**How it showed.** A real fault was listed behind an expected split in its key. Once the expectation was withdrawn it lost its row, and came back as past, with no keys.

**Cause.** Only an incident's first split is listed, and that was now the earlier one.

**Fix.** The listing notes the splits that an expectation has uncovered, and keeps them for as long as their records prove them.

**Test.** `TestASplitStaysListedWhenTheExpectationBeforeItIsWithdrawn`.

**Cost.** Such an incident has two rows.
