# A jump in positions kept a sweeper busy for hours

**Found by** a model tester of access and tenants (A9).

**How it showed.** A room of 39 records took a core without end.

**Cause.** The index made a segment for every stretch of missing positions.

**Fix.** It takes only the two segments at the ends of a long gap.

**Test.** `TestAJumpInPositionsIsOneStep`

**Cost.** Each long gap takes a visit.
