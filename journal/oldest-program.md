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
