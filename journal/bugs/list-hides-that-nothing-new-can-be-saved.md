# The list hid that nothing new could be saved

**Found by** a model tester of access and tenants (A23).

**How it showed.** With two of three nodes dead it warned only of past incidents.

**Cause.** No visit failed, since no log could open.

**Fix.** A list has a caveat if none of its sweepers reaches a quorum.

**Test.** `TestAListSaysWhenTooFewNodesAnswerForNewSplits`

**Cost.** None.
