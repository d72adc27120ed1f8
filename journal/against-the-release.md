# Capture's faults, shown on the released code

Sixteen faults of capture were reported against the first release, `fb16ec3`. A test that passes proves a fix only if it fails without it, and several had been written after their fixes.
So those were carried back to that commit, less the flags that it lacks. "Earlier" marks one that was run there when it was written, as the linked entry tells.

| | Fault | Test | On `fb16ec3` |
| --- | --- | --- | --- |
| 1 | A clean move drops the old server's tail | `TestAMoveKeepsTheOldServersTail`, `TestTwoMovesWhileTheNodesPauseKeepTheirOrder` | [Earlier](runs-without-fences.md): drops the tail, and calls the log whole |
| 2 | A lost tail is forgotten | `TestALostTailIsNotForgotten` | [Earlier](runs-without-fences.md): forgets that the run never closed |
| 3 | A crashed producer looks like a clean end | `live.txtar`, "a pipe that ends" | `agree`, where `unflushed` is right |
| 4 | `record` vouches for unread input | `unread.txtar` | `agree` over the split in 6 rooms of 6, and over half a line |
| 5 | A wipe during a drain | `TestAWipeDuringADrain` | [Earlier](lost-disks.md) |
| 6 | A takeover during a cut | `TestATakeoverDuringACut` | [Earlier](runs-without-fences.md): closes a short log, and later says `chain` |
| 7 | Retention is raised during a cut | `TestRetentionIsRaisedWhileANodeIsCutOff` | [Earlier](lost-disks.md) |
| 8 | A wipe between two acknowledgements | `TestAnAcknowledgementDiesWithItsDisk` | [Earlier](lost-disks.md) |
| 9 | Numbers are rounded | `values.txtar` | Stops at `1e999`. Its rooms one by one, without that: `ids` gets `agree` over a split, and `doubles` a false `content`. |
| 10 | Yjs agrees on documents that differ | `verdicts.test.ts`: `y-protocols`, a subdocument, a value in another form | `agree` in all three |
| 11 | One bad line ends all capture | `live.txtar`, "bad lines that name their logs" | The four rooms after the first bad line don't exist |
| | A cut emoji | `values.txtar`, room `emoji` | `record` stops at line 1: "a bad escape" |
| | A large Yjs snapshot | `verdicts.test.ts`: a huge document | "4 history lines were dropped" |
| | A stop of the process group | The end of `unread.txtar`, by itself | `record` exits 2, "interrupted", and the room refuses |
| 12 | A query overlaps expiry; rebuilt indexes | `expiry_test.go` | [Earlier](failing-disks.md) |
| 13 | A read error or a full disk stops a start | `disk_test.go` in `capture/node` | [Earlier](failing-disks.md) |
| | Over 131,072 findings | `TestANodeThatRestartsGetsAnyNumberOfSplitsBack`, with `-many-splits` | Lists all 140,000, and after the node's restart gives up at two minutes |
| 14 | A dead recorder is invisible | `operator.txtar` | Its first steps, by hand: 12 s after the kill the room refuses, and `status` says whole and has no `silent_logs`, for which the script would wait for ever |
| 15 | A full or frozen disk hurts the host | `TestTheHost…`, with `-mounts` | SIGBUS on a shortened file and on a full btrfs; waits out the freeze |
| 16 | A reducer's payloads reach the log | `TestAFailingReducerPutsNoPayloadInTheLog` | The log has the payload, from a command and from a reducer in the process |

Two scripts needed more than a flag removed. `live.txtar` waits for a line that starts with `error`, which the release never prints, so there it sleeps a second. And the test of the sweeper's log ends before it asks for a list that the release lacks.

The simulation also finds 1, 2, 5, 6, 7, 8 and 13 there: see [Fault simulation](fault-simulation.md#what-they-find-in-the-released-code).
