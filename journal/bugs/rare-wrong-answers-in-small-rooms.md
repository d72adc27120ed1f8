# Rare wrong answers in small rooms

**Found by** the campaign, on logs in memory: 22,782 rooms from seed 62000001, and 60,358 of only [the aftermaths](../rooms-with-habits.md) from seed 65000001, about 124,000 more from seeds 71000001 to 75000001, and [about 280,000](../late-starts-and-copies.md) from 76000001 to 90000001. Those are cheap, and failed more often. Each seed below has a specimen in `internal/lab/truth/testdata`, which failed before its fix. Those that now get a weaker answer than they might are in `missed`.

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
| 73000490, 74000210, 77001580, 82001276 | A late room agreed over unequal own hashes, since a log never heard of some event that it had. | The backstop's second reading gives each log the events that the agreement takes it to have had (`facts.SupposedStarts`). |
| 74000316 | A drift that a check showed was cleared by equal running hashes, which miss it. | The sums count as unsure once a key has drifted from an unknown value. |
| 78000027 | A late room agreed over a skip whose parents all precede the capture. | An event that a log hears of only after it has stated a cut came after that. |
| 79000160 | A late room agreed over unequal checks, one of which a resync replaced. | There a replaced state hash counts like a replaced own hash. |
| 77001127 | A loader was named for the skip of a late log that its `from` names. | `noLateLogGaveTheHole` covers any restore that isn't linked by its `from`. |
| 77000521, 79000635, 79000686 | Of two logs that open with one hole, the order of names chose the culprit. | It is a suspect (`noOtherOpenedWithTheHole`). |
| 79000488, 79000587 | Two copies of one unrecorded drift outvoted a sound replica. | Logs whose sources are only inferred share a voice. |
| 82000453 | A repeat of an event from before the logs was called a drift of own hashes. | Late logs' stated hashes count for `recordedStatesWereEqual`. |
| 79000817 | A page had a drift at a check that only repeated an earlier one. | The search takes no such check for a drift. |
| 73000236, 65000726, 76000100 | The sweeper listed a drift on no replica, at a snapshot whose source had yet to send its fault. | It first asks that source's recorder. For a source with no log at all, see the judge's mistakes. |
| 71000056, 71000398, 71000434, 77000002, 77001751, 65000694, 68000026 | `behind` left out events that a lineage has only by its restore, or from before its log. | They count. |
| 71000111 | A replica seemed to have moved, by a restore whose `from` names another. | Such a restore takes over from nobody else. |
| 71000177, 65000638, 65000639 | Padding changed a healing, since a snapshot was linked by name to the replica with the other own hash. | The own hash of a check that follows the restore breaks the tie. |
| 73000123 | Under `--until`, a healing went by how far the pass had read. | A holder whose range reaches the incident comes first. |
| 75000006 | Past a gap, an overwritten fault lasted by a later one on its key. | There only the culprit's own record shows that it lasts. |
| 76000262 | A split had healed, since one of two logs that open alike seemed to have moved to the other. | With no list of members it may stay. |
| 77000918 | A skip had healed, though a snapshot with no `from` fits the middle of its log. | `mayLiveOnInItsLike` asks about any place after the fault. |
| 82000135 | A repeat had healed by equalling a late log that had begun with it. | Not while that log differs from another on the key. |
| 78000503, 77000031 | Own hashes, or a page's second drift, lasted though they were an echo. | Their healing is unknown. Both are in `missed`. |
| 90000201, 90000219 | A room or a page agreed over a drift that a restore with no `from` had spread or hidden. | [The rule for untraced snapshots](../untraced-snapshots.md) |
| 82000113, 90000439, 77001023 | A fault from before the capture was called a drift at a later resync, once on the replica that had loaded a sound state. | The same |
| 90000199, 79000892, 82000150, 77001853, 90000009 | A split had healed, or lasted, by a guessed link. | The same |
| 97000345 | A loader was blamed, though its `from` names a place with no check. | Such a `from` is a guess too, until the source's later records show it sound. |
| 98000148 | A drift was listed between two openings whose sources had yet to arrive. | A `from` whose place has no record counts as none. |
| 101000581, 101000576, 101000675 | A sound replica was named for a skip, a drift lasted among sound replicas, and a page agreed over unequal hashes. | The rule also covers a link past `--until`, one beside a key's unequal first values, and an opening that a later restore is linked to. |
| 102000312 | A drift had healed, though a third load brought it back. | A hidden change that both sides have is no twin of a later one. |
| 102001094 | An error, since a split had no place | A difference with no event lies at the two sides' last records. |
| 102000874, 78000623 | The sweeper warned of a drift that had been overwritten, and the verdict was `earlier`. | A key had been absent if its next record finds just what a check's hash changed by (`driftFromAbsent`). |
| 90000641, 230000152 | A skip was named or only suspected, by which lineages shared a sighting. | A lineage proves it only if it would show it alone (`ShowsAlone`). |
| 102002454 | A cold drift's replica went by which copy held the sighting. | Every lineage that goes on from the record is asked for its next hash. |
| 102000722, 102001845 | A healing and an agreement went by how far a lane had read, or by the marks' incidents past the range. | An incident that has healed counts where it did. One past the range doesn't count. |
| 101000241, 220000714 | `behind` went by the sweeper's progress, and a skip had healed though an heir kept it. | A log with a hole has heard of more events than its copies have. Two places compared those counts. |
| 220000122 | A bad load had healed once its replica moved, since all seemed wrong alike. | A replica's former name is no other replica. It is in `missed`. |
| 220000797 | A drift lasted among equal replicas, since only one's last record had an own hash. | The backstop compares only the own hashes that are given. The proof that it takes back wasn't mended. It is in `missed`. |
| 230000331 | A late room agreed over unequal own hashes, since a log with a restore lacked an event that no log holds. | The backstop's second reading gives it such events too. |
| 240000264 | A drift lasted by a running hash that had missed its like. | A hash may miss one also where a restore's source has expired. |
| 240000964 | A split had healed since one side had left, though a log began with that side's hash. | A log whose first hash is unlike the others' may hold either side. |
| 240000515 | A restore with no `from` had another state than its own log had, and was named. It had loaded the drifted state of a replica that records nothing more. | Such a restore may copy any replica that had its events, whichever it is linked to. It is named only if each of those went on sound. One that restarted there is heard through its restart, which misses a drift between two snapshots. |
| 240000661 | The sweeper listed a skip on one of two logs that open with it, two moves after the one that made it. | The premise about two such openings also covers a hole that only a later record shows. |

Rooms with [a lent hole](rollback-moves-a-skip-to-its-loader.md) were grouped by cause, and these were mended. Their specimens are in `missed`.

| Seed | How it showed | Fix |
| --- | --- | --- |
| 1001637, 1000251, 1001738 | The sweeper kept a skip as healed, though a snapshot with no `from` had brought its damage back. | An earlier `healed` stands only while the judge still sees no damage in use. |
| 1001274, 1001475 | A loader was named, once the first record of its lender's old hole had expired. | That hole's age is open. |
| 1000660 | A loader was named, since another loader got the event, and passed for the move of a lender whose log went on. | So is that one's. |
| 1000890, 1000518 | A skip had healed, though its replica had only loaded the same hole again from another. | Its healing is unknown. |
| 500057 | Past a gap, a fault lasted though both sides had come to one value, since one had used the key once more. | There too only the culprit's own record shows that it lasts. |

## The judge's mistakes

| Seed | It had rejected a true report, and now |
| --- | --- |
| 62000006 | Follows a late parent through a move that a check follows |
| 65000059 | Takes no lineage for a witness once all its heirs were abandoned |
| 65000204 | Compares a late opening with another source by the recorded state only |
| 62000005 and three more | Doesn't count `behind` where a snapshot has two sources and some lineage had a hole. That check is new. |
| 68100008 | Takes a migrating restore with no `from`, that goes back over only checks, for a restart. It accepted `agree` for the restart, whose records are the same (`TestTwinRoomsAllowTheSameReport`). |
| 73000236, 65000726, 76000100 | Accepts an early listing of a drift on no replica, while the snapshot's source has yet to send its fault. A spoiled load leaves the same records (`TestALoadedRepeatIsADriftOnNoReplicaUntilItIsSent`). |
| 1000197, 1001349, 1000431 | Accepts a loader's name if its lender lost the hole's state only to a copy of it, with no `from`. That has the records of a restart. |
| 81000009 | Lets an incident stay open past a gap, as it did past expiry. |
| 210000033, 210000072 | Accepts "not on this replica, but on that one" for the hash of a drift that no record of its replica shows, as it did "nowhere". It checks that the other place really had that hash. |

## Incomplete answers

The judge rejects these, though none blames the innocent or falsely heals. `TestIncompleteAnswersGetNoOtherObjection` allows each just this objection.

| Seed | How it shows |
| --- | --- |
| 65000439 | `behind` leaves out a replica with no captured record. |
| 67100016 | A real split is named before a flush, and is only a refusal's lead after it. |

## The rate

Each run took seeds that nothing had been tuned on, of the eight `after_` scenarios, and counts a seed once in each of six aspects. Every wrong answer in them was one at the start of this work too.

| After mending | Seeds from | Rooms | Wrong | Misses |
| --- | --- | --- | --- | --- |
| Nothing | 102000001 | 102,607 | 7 | |
| The nine that were pinned | 220000001 | 52,009 | 5 | 413 |
| Three more | 230000001 | 51,977 | 4 | 382 |
| Two more | 240000001 | 52,055 | 4 | 395 |

**The rate hasn't fallen**: it is about 1 in 12,000, and the 16 seeds that were mended had nearly as many causes. Five were alike in that a stage went by how the pass had grouped lineages into incidents, but each stage had to be mended by itself. To give every pair of ends its own incident would end that class, at a cost by the square of a room's moves.

The rules cost no answers: in 17,379 rooms from seed 210000001 the misses went from 126 to 120.

The last two share a premise: that a restore with no `from` isn't a faithful copy of another replica's unseen fault. That was doubted only where the link led to another log, or the restore itself showed the fault. Doubting it everywhere added no miss in 560 rooms with bad loads, or in 448 with skips. But six rooms of other tests had named a loader beside a peer that recorded nothing more, and now give that peer a check. So an idle room loses that name. To count such peers as rivals for the split itself refused one more, so they bear only on the name. `TestARestartWithNoFromMayBeAResyncFromAnIdlePeer` has the twins.

Before those two, 16,100 rooms from seed 250000001 had three failures, so there is no sign that the rate has fallen. Two are below. In the third a landing's audit failed on where a healed incident was last apart, and its seed wasn't kept.

Later, 36,515 rooms from seed 300000001, in six aspects, had one wrong answer and 289 misses. That is too few to show a fall.

Rooms in which a hole is lent, and replicas are then resynced and rolled back, fail far more often:

| Seeds from | Rooms, in four aspects | Rejected | Misses |
| --- | --- | --- | --- |
| 1000001, before the fixes in their table | 15,129 | 32 | 834 |
| 2000001, after them, and with a judge that is stricter under `--until` | 15,165 | 35 | 781 |

So that rate hasn't been seen to fall either. Eight of the 35 are of the kind that 2000408 has, which the first run didn't show. Of the others that were read, most have no `from`, and a loader that may as well be its lender's move. The judge has no twin rooms for those, so it isn't known how many are really wrong.

About 3,500 rooms of 36 scenarios, asked as whole rooms from seed 500000, had three wrong or inconsistent answers and two failed audits of a landing (500046 and 500072 of `a_merge_bug_on_a_board`). So outside the `after_` scenarios the rate may be higher.

## Open

`TestOpenSpecimens` has these.

| Seed | How it shows |
| --- | --- |
| 220000252, 230000078 | In a late capture, `behind` counts too few events: it leaves out one that a replica may have had before its log began, or that only a member with no record holds. |
| 230000826 | While a snapshot's source has sent nothing, the sweeper links it to a replica with a garbled payload, and lists a drift on no replica. The two do differ. |
| 250000236, 250000383 | A page of two equal states names a drift on no replica at a load, which faithfully copied a drift that the other state has too. Only a third lineage shows that. Doubting it where a snapshot has rival sources changed nothing, since these have none. It would take a pass over the whole room for each page about a bad load. |
| 300000477 | A skip has healed, though a closed log that has wholly expired had loaded it. That is [a bug of its own](closed-faulty-replica-expires-into-agree.md). |
| 1001179, 1001670, lent holes | Cuts list no holes, and the skipper's first records or the loader's restore have expired. The loader is named, or it passes for one that is behind. |
| 2001005, lent holes | A replica lends a hole to one that gets the event, and then resyncs from that. The loader passes for its move, so a skip that has healed gets `agree`. |
| 2000408, lent holes | Just past `--until`, a replica loads a hole that was only late on its lender. The range agrees. |
| 500070 | Past expiry, an `order` split is named, as healed, between two events of which one side's outcome depends on an expired event that the other applied later or never. It wasn't traced. |
| 500020 | A drift's healing is `true` or `null` by the order in which the replicas are named. It wasn't traced. |
| 3, merged | A snapshot with no `from` brings a late parent, and the replica then applies an event again. The listed skip's healing is unknown, so a healthy room's alert fires. `MayLiveOn` clears such a snapshot only by its source, or by a peer that ends equal to it. The specimen has neither, since no other log holds one of its events. |

In the first row no count is right in every past, since a log with no opening restore may have had those events or not. The report would have to say "at least".
