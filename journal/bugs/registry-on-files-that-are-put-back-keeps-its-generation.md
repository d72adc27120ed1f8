# A registry on files that are put back keeps its generation (open)

**Found by** the model that fixed [a wider bug](failover-keeps-the-registrys-generation.md) (the rest of B32).

**How it shows.** PostgreSQL starts on a volume's snapshot. Later rows are gone, and nothing tells the recorders. If a row's server is silent and no node has its run, its room can get `agree`. The manual has a step for this.

**Why it is open.** To the database such a start is a recovery from a crash, which loses no row. Its start time in the generation would end this. But each restart of the database would then refuse closed rooms until an operator seals the old generation. That trade wasn't made.

**Test.** `TestFilesThatArePutBackBeginANewGeneration` in `registry/postgres`, expected to fail.
