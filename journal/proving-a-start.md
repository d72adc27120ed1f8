# Proving a start

## The problem

A log with no opening restore says nothing of what its replica had before. [The gate](the-gate.md) named a skip or a drift there unless it found a hint at a late start, such as a known event that could have left the value. Each campaign found a late start with no such hint: a stored state that no event made, or an event that came far ahead of its parent. What was named on no proof got a second reading, and was a false culprit all the same.

## The decision

The burden is turned around. Such a split is a suspect unless one of these holds.

| Split | Proofs |
| --- | --- |
| A skip | A later restore's cut lacks the event. The log gives its key, and began with nothing there. The first hash is the one that the records lead to. The two sides were equal just before the event. |
| A drift from the empty state | The first hash is the one that the records lead to, with the drifts that they show between two uses of a key. Own hashes differ at two checks of one state. |
| An order, or an ignored event | The log began with nothing in those keys, or with what the other did. The event descends from one past the log's first 10 seconds. |

The searches for hints, and the replay of what earlier events could have left, are deleted: about 250 lines.

Four more rules end false agreements and ranks. Each has its shrunk room in `TestSpecimens`.

| Rule | Seeds |
| --- | --- |
| A log that finds a value which it didn't write gets no `agree` without a hash. | 97000211, 97000077 |
| Nor does one that ignored an event, if another log applied that and was left with other values. | 110000028 |
| The last own hashes are compared although only one side has heard of some uncaptured event. | 97000243 |
| Ancestors that a late log lacks, and a whole one holds, may be skips, unless the two first find their keys alike. | 97000263 |

## What failed

- **No distance at all.** With no proof by an ancestor, a skip of a key that is written once was refused 13,000 events into a log, with no hint anywhere. The other past takes an event that came minutes ahead of its ancestor. So such a skip is named past the first 10 seconds, if no log shows an earlier state, and always with the reading `late_start`.
- **Refusing every drift at a first check** lost a known bug's required answer. A check's cut rules out events from before the log, which leaves only a stored state that all the replicas share and no other shows. That drift gets both readings too.
- **The cut alone** convicted healthy replicas in `TestNoStartOfCaptureConvictsAHealthyReplica`: an event from before the log that comes again is in both the cut and the log. So the log must also find no value before that check.

## What it costs

Logs that open with a restore lose nothing, and the contract's 60 cases pass. With none:

- A drift of a key that the log has never given is refused, however late it comes. In the benchmark's big room that and the rule on `agree` refused 4 queries of 10, so its logs begin with a check.
- A skip of a key that the log never gives is refused in the first 10 seconds, which is all of a file with no times, and anywhere in a log that is known to be late.
- Two acceptance scripts whose counters began at 1 lost their `agree`.

## What is left

The searches read a log's first 4,096 records. A first check that comes later proves nothing, and a value that both sides first find later, alike, doesn't keep them from `agree`.
