# Serving no program older than 98968dba

**Problem.** Nodes, readers and recorders each had a few branches for programs of levels 0 and 1: a second path through `Append` for recorders that count nodes and not zones, fallbacks for calls and fields that old nodes lack, and a refusal of old ballots. Only tests that built those releases reached them.

**Options.** None of these was measured, since none is about speed.

| | |
| --- | --- |
| Drop levels 0 and 1 of the map too | No. A cluster that runs 98968dba may never have run `admin upgrade`, and its map is stored data. |
| Delete the branches and go on serving old programs | No. An old recorder would save in one zone alone, and nobody would be told. |
| Hang up on an old program | It would say only that the nodes are unreachable. |
| Refuse each of its calls, with a text | Chosen. Old programs print a call's error, and a recorder takes a denial for a reason to spool. |

**The rule.** A program's level is in its first frame, and `cluster.OldestLevel` is the least that is served or believed. A refused vouch puts its credential and address on the roll, as a connection of another protocol does. Other refused calls don't, or an old sweeper or debugger would count as a silent recorder.

**What stays.** Every comparison with the map's level, every stored format, and every method: 98968dba calls all that it defines.

## Deleting what only older programs needed

v0.7 must take over from v0.6 at any level of its map, and from v0.5, whose sweepers' marks two released bugs are about. Each comparison with level 1 or 2, and each use of a bundle, was read for whom it serves.

| What went | Why nothing else needed it |
| --- | --- |
| Serving as levels 0 and 1 did: no merges, no stored feed, no kept incidents, no sweepers' places, no bulk reads or sizes, no retired logs, no newest-first refill, nameless vouches and seals with no time | Every program that is served knows them, and reads them under any map. A folder now gets level 2's version at once, so v0.3 and v0.4 refuse it by its version. Until they are replaced, nodes of v0.5 and v0.6 under a map of level 0 turn down a sweeper's incidents and places, which it tries again. |
| Taking bundles: in the store's ingest, the check of a prefix, and the call `PutClaimsHearing` | Only v0.5 sends them, and only while the map has `bundles`. Under such a map it is refused whole, like any program that is too old. |

| What stays | Why |
| --- | --- |
| The rules of a map of level 0 or 1: quorums, ties, zones, permits, `mended`, ballots' formats, and which settings it may have | The map is stored data, and only the admin can sign the next. Nodes need those rules for the vote of `admin upgrade`, and must share them with v0.6 while it runs beside them. A map of level 0 also says that records may lie in one zone alone. |
| `Map.Bundles` | Permits sign the map's bytes. |
| `pack.Unbundle`, for the replay alone | A killed node of v0.4 to v0.6 may have acknowledged records only in a logged bundle. |
| Asking peers to open what a restarted node has led | A peer on v0.5 keeps sections unopened for up to 90 s after bundles are turned off. |
| Storing a patrol's place only from level 1 | Under a map of level 0, v0.6 wouldn't take an erased room's name out of it after a step back. |
| All comparisons with levels 3 and 4 | v0.5 and v0.6 run beside this release below those. |

**Not chosen:** refusing all but the admin under a map of level 0 or 1. It would delete no more than this, since the vote keeps the rules above, and would stop capture on a cluster of v0.6 that never ran `admin upgrade`.

**Tests.** In `internal/lab/upgrade`, `TestAnOldRecorderThatIsLeftRunningSpoolsRunsThatKeepTheirPlace` takes the folders of v0.1 to v0.4 up with all stopped, and `TestRollingUpgrade` rolls a map of level 0 forward and back. Two tests there take a cluster with bundles up, with those turned off and left on.
