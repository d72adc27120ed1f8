# A suspect's group matches nothing

**Found by** a model tester of pages and alerts (Y16).

**How it shows.** A suspect that pages has no row in `splits` or `serve`, so its alert's `group` finds nothing.

**Cause.** That of [a suspect beside an expected split](paged-suspect-is-listed-only-as-expected.md).

**Fix.** The same. A suspect that is proved later keeps its alert's group as a second one.

**Test.** `TestASuspectHasARowForAsLongAsItsAlertFires`. It fails without the fix, and the script now passes.

**Cost.** None besides.
