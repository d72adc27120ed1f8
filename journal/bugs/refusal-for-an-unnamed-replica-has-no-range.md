# A refusal for a replica that nothing names has no range (open)

**Found by** the independent check, once in `power` and once in `each-fault`.

**How it showed.** A running room with no `members` list was asked about 0.3 s after its first line, beside killed recorders. It was refused as `unflushed`, since another replica may have joined on one of those. `missing` was empty, though every refusal should name what is missing.

**Cause.** `silence.ofStrangers` suspects a run with no place. Two kinds of place were known all the same, and left out: an origin that has no log, and the end of a running replica that has logged nothing since the question began. The second refuses by itself, but was weighed only later.

**What is fixed.** The refusal lists both, and says from what time on a replica may have joined. Its lead, its waits and the command that it suggests are as before. `TestARefusalForAReplicaThatMayHaveJoinedNamesWhatIsKnownToBeMissing` shows that. The campaign among silent strangers accepted a split's refusal with no place, and now demands the newcomer's log.

**Cost.** Such a refusal reads the first event of each origin that has no log.

**What is open.** If every running replica has just logged, and no origin points to another, then what may be missing is the whole log of a replica with no known name. `missing` is still empty then. The check's logs don't say which case it met, and neither schedule has run since, so both may still fail.

| Option | Why not |
| --- | --- |
| Name the known replicas' ends | The check would accept that, but those logs are proved whole. It would send a reader to the wrong servers. |
| A range with an empty `replica` | Programs take that field for a name, and the check demands one of the room's. |
| Answer | A newcomer on the silent recorder may have split. |

**Test.** `TestOpenBugARefusalForAReplicaThatNothingNamesHasARange`, expected to fail.
