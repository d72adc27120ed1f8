# A denied load refused another tenant's room

**Found by** a model tester of the packages (Z16).

**How it showed.** A registered server loaded a room outside its prefix. The room got a silent log, and the row stayed.

**Cause.** The nodes denied the opening, so the row won. The other tenant's recorder read it, and a node opened its run.

**Fix.** A recorder writes no row outside its prefix. The load goes ahead as with no registry, and the log reports the denial. A recorder of v0.6 still writes one.

**Test.** `TestALoadOutsideThePrefixLeavesNoRow`.
