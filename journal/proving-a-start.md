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

## A search that stops proves nothing

Five more searches ended at 4,096 records, and took that for no sign of a late start. Each named a split that the same room, made short, refused. The rule: a search for a doubt goes as far as the claim needs. Only a search for a proof may stop early, and then the answer is a refusal.

| The search | How far it goes |
| --- | --- |
| Some log finds an unwritten value | To the first check, by the sweeper's index. |
| A key's first use | To that use. The index tells whether a log began with a value, so a plain log isn't read for that. |
| An event descends from one that the log delivers first | One ancestor that is no repeat proves it, so only that one's record is read, wherever it lies. A log's first 10 seconds are found by a seek. |
| A repeat may have left a drift's value | Between the key's first and last use, until each origin's first event is seen to be no repeat. |
| Two sides were equal by chance just before a skip | Over just the events that one has and the other never gets, and only once they are found equal. |
| A voter drifted | To its next check, if the hashes fit. Otherwise over its whole life. |

Refusing wherever a search was cut short wasn't tried: it would refuse each of those splits in any long room. Reading every log whole for its repeats would have cost each `agree` of a late room a scan. Bisection's own limit on the search is deleted.

`TestNoDistanceHidesADoubt` asks six rooms at 3 events and at 4,200. Before the rule each failed at the second. In a swept room of 45,000 events with no restore, a cold key's skip reads 321,597 bytes against 321,258 before, and its drift from the empty state 129,355 against 130,171. Unswept, each reads 968,000.

In the benchmark's room of 500,000 events (20 queries, one run, a loaded machine) every answer is right. A split reads 3.0 MB at the median, not 1.3, and two that were timed took nearly three times the CPU. That room has a drift from the empty state, so its splits read the keys' index, which grows with the room.

A first version tested the last event of each origin that a drifted replica lacks. It passed every test, and read 120 MB for one of those queries. The scan of the drift's keys had already found each repeat that matters.

## A state that only hashes show

Healthy replicas began from one stored state, in keys that no event touched. Each then checked or restarted, and one was named for a drift. Only values and openings had counted as signs of a state, and never a hash. `premises_stored.go` has the rules.

| A drift that rests on an empty start | The answer |
| --- | --- |
| Another log's first hash doesn't fit an empty start either, and no log's does. A loader that the others outvote is exempt. A restore with no `from` at its log's own cut counts, since it may be a restart. | A suspect |
| It shows at an opening snapshot, and the first hash of the guessed source doesn't fit | A suspect |
| A snapshot's bare hash is the only one to show it | Named with the reading `late_start`, as at a first check. That is the stated limit, and the replicas may be healthy. |

The first rule alone left 25 wrong answers in 1,800 variants of the three specimens, and 16 of those outlasted the second. With all three, 4,500 variants have none. Misses weren't counted there.

The price: in logs with no opening restore and no earlier hash, a real drift is only a suspect once a peer loads it with no `from`. Two of the 26,014 tiny rooms and one specimen are such. The judge had demanded their split, which `TestAResyncWithNoFromHasTheRecordsOfAStoredState` shows to be false in a past with equal records.

So is a rolling migration in such logs, if nobody checks before it: about a dozen of the 300 random deployments. Where one loader also goes wrong, the room's answer is that refusal too, and the listing may lack it. Their tests demand the old answers once the logs open with a restore. Before the rule asked whether some log's hash fits an empty start, it also refused a room of the campaign.

## What is left

These cost a scan, also in a swept room:

- A replica is outvoted by own hashes alone, and a voter logs no later check. Only every key's value tells a drift that all find alike, and the sweeper stores none.
- A key drifts from the empty state and stays in use, with no check, while new origins keep coming. The log is read from the drift on.

The debugger's other limits were read for the same fault. None turns a doubt into a claim, but not all are free of effect:

| Limit | Past it |
| --- | --- |
| 4,096 records around a skip, 1,024 ancestors, 1,024 states | A refusal that names it |
| A late log's last check is sought among its last records | After a drift, a refusal that asks for a check, and doesn't name the limit |
| 12 drifts that may add up to a check's change | The drift is named with no key |
| 8 ranges or 100 gaps for a lead | The refusal has no lead |
| The last records that are compared before an `agree` | That net misses a difference. The verdict is the pass's. |
| 256 writes of a key before an export's range | It is taken to need no match, since the state hashes would show a difference |
| The reducer's trial, and a hole's 10 seconds | They are the contract's |

## Proving it once

Healing asked for the proof of a log's start at each sighting of each split, and each time sought every cold drift's event from the start of every log. A query now keeps those answers, and the sweeper stores a prelude at the end of a log that has stopped. A split in a swept room of two million events went from 8.8 s and 317 MB to 0.4 s and 6 MB, on a busy machine.
