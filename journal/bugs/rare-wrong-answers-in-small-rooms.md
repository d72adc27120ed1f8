# Rare wrong answers in small rooms

**Found by** the campaign, on logs in memory: 22,782 rooms from seed 62000001, and 60,358 of only [the aftermaths](../rooms-with-habits.md) from seed 65000001, and about 124,000 more from seeds 71000001 to 75000001. Those are cheap, and failed more often. Each seed below has a specimen in `internal/lab/truth/testdata`, which failed before its fix. Those that now get a weaker answer than they might are in `missed`.

## Fixed

| Seed | How it showed | Fix |
| --- | --- | --- |
| 62000007, 65000023 | A late capture agreed over unequal own hashes, which a restore then replaced. | The backstop refuses over a replaced own hash that no other log gives at that cut. |
| 65000222 | A lasting skip had healed, once the right side moved to a replica that wasn't named. | That side's heirs are followed too. |
| 65000044 | A skip had healed, since its heir was linked to another replica with the same skip. | Its healing is unknown. |
| 62000012, 65000090 | Own hashes lasted past a resync that gave none. | Such a restore carries no difference unless its `from` rules a resync out. So a plain restart leaves the healing unknown until the next own hash. |
| 65000021 and nine more | `behind`, `healed` or `lasting` went by the sweeper's progress. | A move's events were counted without its holes, and its source's with them. |
| 65000027, 65000046, 65000278 | A drift was placed after the restore that had it. | A listing that gives the key to an earlier hash's change dates it there. |
| 65000147 and three more | Own hashes that echo a healed drift were named by themselves, unless the room was padded. | The echo is found also if the log's last record heals the drift. |
| 65000402 and two more | A page's split lasted, though its wrong state had been loaded from a sound replica, with no `from`. | If a sound source fits too, and that state has gone further than the other, the healing is unknown. |
| 62000002 | An `order` split that no match shows | Of two restarts in a row with no hash, the second is no longer linked past the first. |
| 65000164 | A lead was `disputed`, though the reducer took a side. | Only the refusal `reducer` gives it so. |
| 65000310 | A page exited 2. | It is refused as `undecided`. |
| 65000003, 65000257 | `show` denied an event that a snapshot had brought. | Its fate is unknown if a place that had it fits the snapshot too. |
| 65000167 | `show` exited 2 for an event that was rolled back and has expired. | In a room with expired records, any event that isn't found exits 3. |
| 65000239, 65000304, 65000691, 67100001, 68000047, 68000191, 68000235, 68100006, 69000185 | A guessed source or a backlog supported a name or a healing. | [Rules for each](../guesses-and-healing.md) |
| 69000077 | Two late logs opened at the empty cut with copies of one unrecorded drift, and outvoted a sound replica. | Against own hashes that were never equal, logs that open with a snapshot of unknown source have one voice, at any cut. |
| 68000232 | A page exited 2 where one hash was of a drifted state, and the other of its copy. | A drift that is no split where a record shows it leaves the verdict as it is if the other state goes on from that record. Otherwise the page is refused as `undecided` (`TestAPageBetweenTwoLikeDriftsIsRefused`). |
| 71000149, 71000441, 73000459 | Logs that began late agreed over unequal own hashes. | The backstop reads such a log a second time, as having had the first events that it never applies. Unequal hashes in a late capture are refused as `earlier`. That refused about 1 in 100 late rooms with a fault that had agreed, and none of 3,000 healthy ones. Taking only the second reading lost 73000459. |
| 71000076 | Own hashes had healed, since the replica that differed seemed to have moved to the other. | An heir's own hashes count against that link also past its restart. |
| 71000457 | A skip had healed, since the last sound replica's state was loaded, though it checked that again afterwards. | Such a replica may stay, so the healing is unknown. |
| 71000349 | A log that began late with a copy of a drifted state helped outvote a sound replica. | One that began with a state of unknown source has no vote on own hashes until it was seen equal. |
| 71000332 | A drift lasted in the running hash of a log that had begun with a stored state. | An unequal start that is in doubt counts as a sign of that. |
| 71000207 | The sweeper said that equal replicas differ, by checks whose difference had been overwritten. | Checks count no longer once the running hashes from them are equal. |
| 73000108, 73000268 | A loader was named for a skip of its source, which had sent nothing yet or had begun late. | The premises about those two sources cover such a skip too. |
| 73000147 | A page's second drift lasted, and was only the first one's trace in the running hash. | Its healing is unknown. |

## The judge's mistakes

| Seed | It had rejected a true report, and now |
| --- | --- |
| 62000006 | Follows a late parent through a move that a check follows |
| 65000059 | Takes no lineage for a witness once all its heirs were abandoned |
| 65000204 | Compares a late opening with another source by the recorded state only |
| 62000005 and three more | Doesn't count `behind` where a snapshot has two sources and some lineage had a hole. That check is new. |
| 68100008 | Takes a migrating restore with no `from`, that goes back over only checks, for a restart. It accepted `agree` for the restart, whose records are the same (`TestTwinRoomsAllowTheSameReport`). |

## Incomplete answers

The judge rejects these, though none blames the innocent or falsely heals. `TestIncompleteAnswersGetNoOtherObjection` allows each just this objection.

| Seed | How it shows |
| --- | --- |
| 65000638, 65000639 | Own hashes show a drift on a replica that then moves. Padding changes its `healed`, its `replica` or `lasting`. |
| 65000694 | In a late capture, `behind` leaves out a closed replica whose last state another loaded elsewhere. |
| 65000439, 68000026 | `behind` leaves out a replica with no captured record, or one that lacks an event which only such a replica still holds. |
| 65000726 | The sweeper lists a drift on no replica, at a snapshot that really differs and whose source has sent nothing yet. The cause is that source's event, but a spoiled load leaves the same records. |
| 67100016 | A real split is named before a flush, and is only a refusal's lead after it. |

## Open

`TestOpenSpecimens` has these.

| Seed | How it shows |
| --- | --- |
| 73000490, 74000210 | A log that began late never hears of an origin, so its cuts are nobody else's. The room agrees over a drift that only own hashes show. |
| 74000316 | A log that opens late with a restore is resynced from a drifted peer, just after a check that differs from that one's. The room agrees. |
| 75000006 | Past expiry, a misapplied event that was overwritten is said to last, by a later one on its key. |
| 71000111, 71000434, 71000056, 71000398 | In a late capture, `behind` leaves a replica out, or counts one event too few. |
| 71000177 | Padding changes the healing of a drift in own hashes. |
| 73000123 | Under `--until`, a drift lasts for the oracle, and its healing is unknown in an unswept query. |
| 73000236 | The sweeper lists a drift on no replica, at a snapshot whose source has yet to send its repeat. This is 65000726 again. |
