# A refusal for a replica that nothing names has no range

**Found by** the independent check, once in `power` and once in `each-fault`.

**How it showed.** A running room with no `members` list was asked about 0.3 s after its first line, beside killed recorders. It was refused as `unflushed`, since another replica may have joined on one of those. `missing` was empty, though every refusal should name what is missing.

**Cause.** `silence.ofStrangers` suspects a run with no place. Two kinds of place were known all the same, and left out: an origin that has no log, and the end of a running replica that has logged nothing since the question began. The second refuses by itself, but was weighed only later.

**The first fix.** The refusal lists both, and says from what time on a replica may have joined. Its lead, its waits and the command that it suggests are as before. `TestARefusalForAReplicaThatMayHaveJoinedNamesWhatIsKnownToBeMissing` shows that. The campaign among silent strangers accepted a split's refusal with no place, and now demands the newcomer's log.

**Cost.** Such a refusal reads the first event of each origin that has no log.

**The rest.** If every running replica has just logged, and no origin points to another, then what may be missing is the whole log of a replica with no known name. The refusal now names just that: `{"replica":"","from":1,"to":null}`. No replica can have that name. So does the `gap` after a restore of all nodes that may have lost a joiner, which had no range either.

Both rooms that the check met were a moment old, and still being written. Such a room now gets the 10 s that capture may lag, since a peer that lists the members may be on its way. It then agrees, or its logs close and the refusal names their ends.

The check is unchanged, and still demands the name of one of the room's replicas. It would object to the empty one, which it meets only if a room with no list is written for over 10 s beside a silent recorder. Its own such rooms take a second or two.

| Option | Why not |
| --- | --- |
| Name the known replicas' ends | The check would accept that, but those logs are proved whole. It would send a reader to the wrong servers. |
| Answer | A newcomer on the silent recorder may have split. |

**Cost.** A room with no list, whose running logs all opened in the last 10 s, is refused only once those are over. A program that reads `missing` may meet an empty name.

**Tests.** `TestARefusalForAReplicaThatNothingNamesHasARange` and `TestARoomThatIsBeingLoadedGetsTimeToListItsMembers`.
