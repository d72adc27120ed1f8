# A vote hears only some of the room

**Status: fixed.** Found twice by a model tester of verdicts, on the real programs.

**How it showed.** A replica was named "because all the others agree against it", though others held just what it did.

| Question | The room | Who voted |
| --- | --- | --- |
| Two hashes, or two names | Two opening restores against two | The pair, and one left-out log that an equal opening was linked to. So the order of names chose who was blamed. |
| `--live`, after a server was killed | Two own hashes against three | The running replicas: two against one |

**Cause.** A vote counted the compared lineages. Four rules vote: on own hashes and opening restores, on loads, on a cold key's first values, and on a guessed source. All four had that mistake, for named replicas and pages alike.

**Fix.** Each now asks `RoomOutvotes` before it convicts. If the question leaves out any retained record, `verdict/whole_room.go` passes over the whole room as it is saved, under the same head, and that must outvote the same record. Nobody is named if a left-out log has a gap at that place, or is live and hasn't saved it yet. The split is still reported. Equal openings count whether or not they are compared, so the order of names decides nothing.

| Option | Why not |
| --- | --- |
| Never vote if a log is left out | One retired log would end all votes in its room, for pages and `--live`. |
| Add the other logs' last states to the page | A replica that drifted alike and then resynced wouldn't be heard. |
| Read each left-out log at the cut | Each of the four rules would need a second copy. |

**Tests.** `TestNoReplicaIsOutvotedWhileOneThatIsLeftOutSidesWithIt` asks every subset of four replicas, by names and by states. It, `TestTheLogsOfADeadServerHaveAVoiceAmongTheRunningReplicas` and `TestAVoteNamesNobodyWhileALeftOutLogLacksThePlace` failed before. `TestSomeReplicasOutvoteOneIfThoseLeftOutAgree` demands that three against one still convict.

**Cost.** A narrowed question that finds a replica outvoted takes one more pass, over the whole room. No other question reads more. A silent log whose saved records end before the place has no voice.
