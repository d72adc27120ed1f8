# A change of the map let one zone save alone

**Found by** a model tester, on real processes.

**How it showed.** After the removal of a zone's last node, another zone's loss took acknowledged records.

**Cause.** Zones count only while homes lie in three, and nothing checked an admin's change for that.

**Fix.** Such a change is refused without `--give-up-zones`. The fault simulation demands three zones again. The first try missed `remove --lost`, whose edit had cached a placement from before the removal.

**Test.** `TestNoChangeLetsOneZoneSaveAloneUnlessItIsAskedTo`, which failed on that first try. The tester's script no longer shows the bug.

**Cost, and what is left.** Those changes take a flag.
