# During an upgrade, a healthy replica that moved was named for `skipped`

Status: fixed, and the fix later removed: it concerns only programs older than cfadaba

**Found by** a model tester of the operator's tools.

**How it showed.** After the nodes' upgrade a replica passed through a server that was still old, and went on with no restore on an upgraded one. `bisect` named a skip, and the webhook posted that and a drift.

**Cause.** As for [a server that is cut off](move-through-a-cut-off-server-is-called-skipped.md). But a recorder of another version is on no roll, so that bug's fix took all recorders to have vouched.

**Fix.** While such a recorder tries to connect, a node's head says that nothing is vouched for.

**Test.** None is left. The fix and its tests [were removed](../node-split.md#the-knock): stop every recorder older than cfadaba before upgrading its nodes, or upgrade to cfadaba first.

**Cost.** Until the last old recorder has stopped, a room is refused if one of its logs has a second run with automatic positions, or begins with a restore in such a run.

**Limit.** Between an old server's stop and the sending of its spool nobody knows of it, as in [agree-over-unheard-move](agree-over-unheard-move.md).
