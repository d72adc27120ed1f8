# Healers outbid each other for ever

**Found by** a model that reran the script of [an earlier bug](hung-disk-hangs-verify-and-is-never-healed.md).

**How it showed.** A node whose disk hung never had its rooms taken over, in four runs of six.

**Cause.** A ballot waits 0.3 s for a node that doesn't answer, and a proposer that was outbid tried again within 0.1 s. So two that once met never ended.

**Fix.** The pause doubles, up to 5 s.

**Test.** `TestHealersThatProposeAtOnceBesideAHungNodeGetThrough`, which fails without the fix.

**Cost.** Commands that meet may take some seconds longer.
