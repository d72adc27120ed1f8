# Bundles hid a lead's rooms from a sweeper that couldn't reach it

**Found by** a model tester under load (A32).

**How it showed.** Some of 60 splits were unlisted after 37 s, with no lag.

**Cause.** Followers only lodge new records, so just the lead's feed named those rooms.

**Fix.** Before it gives its feed, a node opens what it has lodged for any node that a sweeper reports as unreached.

**Test.** `TestNodesOpenTheBundlesOfALeadThatASweeperCannotReach`, which has gone to [the experiments](../../experiments/bundles/README.md) with bundles themselves.

**Cost.** That lead's bundles save no work while the cut lasts.
