# Two copies in three zones couldn't do without a zone

**Found by.** A model tester of the admin commands.

**How it showed.** After a silent `admin set --copies 2`, a zone's outage stopped a third of the rooms.

**Cause.** With two homes, everything counts nodes.

**Fix.** That change is refused without `--give-up-zones`, by [the rule for zones](removing-a-zones-last-node-lets-one-zone-save-alone.md).

**Test.** That rule's. The script passes.

**Cost.** A cluster that is given the flag, or has two copies already, still can't do without a zone.
