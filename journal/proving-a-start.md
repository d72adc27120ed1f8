# Proving a start

## The problem

A log with no opening restore says nothing of what its replica had before. [The gate](the-gate.md) named a skip or a drift there unless it found a hint at a late start, such as a known event that could have left the value. Each campaign found a late start with no such hint: a stored state that no event made, or an event that came far ahead of its parent.

## The decision

The burden is turned around once any log of the room shows a state from before its records: it is known to be late, opens with a restore that isn't empty, or finds a value which it didn't write and no peer finds absent. Such a split is then a suspect unless one of these holds. In any other room the log began empty, as the contract says, and a split with none of these proofs gets the second reading `late_start`.

| Split | Proofs |
| --- | --- |
| A skip | A later restore's cut lacks the event. The log gives its key, and began with nothing there. The first hash is the one that the records lead to. The two sides were equal just before the event. |
| A drift from the empty state | The first hash is the one that the records lead to, with the drifts that they show between two uses of a key. Own hashes differ at two checks of one state. |
| An order, or an ignored event | The log began with nothing in those keys, or with what the other did. The event descends from one past the log's first 10 seconds. |

Two premises on an event's mark, and the rule on logs out of causal order, are deleted.

Four more rules end false agreements and ranks. Each has its shrunk room in `TestSpecimens`.

| Rule | Seeds |
| --- | --- |
| A log that finds a value which it didn't write, and no peer finds absent, gets no `agree` without a hash. | 97000211, 97000077 |
| Nor does one that ignored an event, if another log's record of that leaves other values. | 110000028, 72000022 |
| The last own hashes are compared although only one side has heard of some uncaptured event. | 97000243 |
| Ancestors that a late log lacks, and a whole one holds, may be skips, unless the two first find their keys alike. | 97000263 |

## What failed

- **Asking every log for proof.** It passed the 60 cases, and 5,360 late rooms with no wrong answer. But it refused plain rooms: 4 queries of 10 in the benchmark's big room, a skip in the fault test, and a skip 13,000 events into a log. Excusing all past the first 10 seconds mended only the last.
- **A first check's cut as proof** convicted healthy replicas in `TestNoStartOfCaptureConvictsAHealthyReplica`: an event from before the log that comes again is in both the cut and the log.

## What it costs

Logs that open with a restore lose nothing, and the contract's 60 cases pass. With none:

- In a room that shows an earlier state, a skip of a key that the log never gives is refused, however late it comes.
- Whole states that begin unequal are refused, and so is a first value at an event that no peer has yet.
- Two acceptance scripts whose counters began at 1 lost their `agree`.

## No distance hides a start

The searches first read 4,096 records of a log, and that constant decided answers. Two logs that found an unwritten value at record 4,201 got `agree`. At record 4 they were refused.

| Option | Result |
| --- | --- |
| Refuse past the limit, with its name | Refuses every long plain log that has no check. Not tried. |
| Each query reads to the first check | Right, but a swept query read 419,600 bytes, and an unswept one 418,277. |
| The pass notes first uses | Nothing smaller than the set of keys tells a first use, and each snapshot would hold that. Not built. |
| The sweeper stores each key's first position in a mark of its own | It passed every test, and a split in the benchmark's room of a million events read up to 59 MB, not 4. |
| The sweeper stores the values that it found, and apart from them the keys' hashes, in sorted lists that it merges | Chosen. |

A query needs the keys only to settle the records past the sweeper's last version, which comes every 2,048. In that room (20 queries, one run) a split still reads 2.0 MB at the median and 4.0 at most. An `agree` at the end reads 5.0 MB, not 2.4. That grows by 8 bytes for each key of each log, so about 50 MB in the room of 400 million events, which wasn't run. One check on each replica ends it. If the marks are lost, a query reads the log. `TestNoDistanceHidesHowALogBegan` asks each room at both distances.

## What is left

Five searches still end at 4,096 records, and can name a split where a longer one would refuse:

- A skip or a drift from the empty state is in doubt if some log finds an unwritten value in any key. With only a later one it is named, with the reading `late_start`. To look further would have such a query read all the keys.
- A late log's lacked ancestors put a rank in doubt if it first finds their keys unlike another log. A key that it finds absent only later is passed over.
- An event is taken to follow a log's start if it descends from one past its first 10 seconds or 4,096 records. A redelivery that comes later than that passes for a first delivery.
- The proof that two sides were equal just before a skip looks that far for other events which one may have begun with.
- So does the search for a drift of a replica that outvotes another by its own hash. The report gives both readings.
