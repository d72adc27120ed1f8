# During an upgrade, `bisect` agreed over a split that waited in an old recorder's spool

Status: fixed, and the fix later removed: it concerns only programs older than cfadaba

**Found by** a model tester of the cluster and its upgrade.

**How it showed.** The nodes were upgraded from 34e9928, and a server of that release loaded a closed room again and split it. 12 s later `bisect` agreed.

**Cause.** The earlier releases kept no [roll](agree-over-unheard-move.md), and their recorders can't call to get on it.

**Fix.** Such a recorder tries to connect at least twice a second. A node now lets it finish the handshake, and so learns its credential before it refuses it. A roll call fails as for a recorder that is cut off if one with a recorder's role tries after the call. It waits for that for up to 1.5 s after the last try, or after the node's restart.

**Test.** None is left. The fix and its tests [were removed](../node-split.md#the-knock): stop every recorder older than cfadaba before upgrading its nodes, or upgrade to cfadaba first.

**Cost.** Closed rooms get no `agree` until the last old recorder has stopped, nor while an old sweeper runs with a credential that may also record. After a restart of all nodes, a roll call in the first 1.5 s waits for their end. A roll call's reply has one more field.

**What failed on the way.** On paper: enrolling the sessions that stored claims name. That misses a recorder with no open log, and one that was killed long before the upgrade would [refuse every closed room](upgrade-after-a-killed-recorder-refuses-every-closed-room.md).

An old recorder that [stops trying](upgrade-agrees-over-a-paused-old-recorder.md) is a bug of its own.
