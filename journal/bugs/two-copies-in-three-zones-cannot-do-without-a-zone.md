# Two copies in three zones couldn't do without a zone

**Found by.** A model tester of the admin commands.

**How it showed.** After a silent `admin set --copies 2`, a zone's outage stopped a third of the rooms.

**Cause.** With two homes, everything counts nodes.

**Fix.** From level 2 the first spare counts as the third zone. Nodes hold older recorders to two zones, as they do those of level 0. Below that level the change is refused without `--give-up-zones`.

**Test.** `TestTwoCopiesTakeTwoZonesAndDoWithoutTheThird`. The script passes.

**Cost.** For such a cluster `admin upgrade` counts as a move, and a recorder that reaches only one zone spools. Marks have no spares, so while one of two homes is down they have one copy, as before.
