# A gap wasn't filled while the registry was down

**Found by** a model tester of the packages (Z18).

**How it showed.** A registered log that began in a gap saved nothing until PostgreSQL was back.

**Cause.** Such a run is closed and placed anew. In between only a row told of it, so it waited for one.

**Fix.** After a second with no row, the new run claims the log before the old one closes, as the nodes would for its row.

**Test.** `TestARunThatIsPlacedAnewHasARowOrAClaimFirst` replaces a test that demanded the wait. It looks every millisecond for a moment with neither.
