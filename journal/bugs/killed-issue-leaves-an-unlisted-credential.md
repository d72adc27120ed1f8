# A killed `admin issue` left an unlisted credential

**Found by** a model tester of the operator's tools, as a lead.

**How it showed.** The file lay there while the command waited for the nodes, and would have worked.

**Cause.** It was written before the map listed it.

**Fix.** It is written afterwards.

**Test.** `TestACredentialHasNoFileUntilItIsListed`, which fails without the fix.

**Cost.** A kill can leave a listed credential that nobody holds. `FILE.pending` has its ID, by which the same command then revokes it. `TestIssuingAgainRevokesTheCredentialThatAKillLeftWithNoKey` failed without that.
