# The campaign's last false agreement and false splits

## The problem

Nine rooms were left in which the judge called an `agree`, a split, a suspect or `behind` false. They shared no assumption. Four were the verdict's mistakes, one the simulator's, and four have a twin: another past with equal records, in which the same report is right. `TestSpecimens` plays all nine.

| Seed | The judge said | Cause | Rule |
| --- | --- | --- | --- |
| 120000254 | Agree on a late log with no hash | A snapshot past the page was taken for the log's hash, though nothing was held against it. | Only a snapshot that the query reads counts. |
| 73100018 | The same | Only a first event, or a split, made anything ask whether a log follows an event that no log holds. | The gate asks that before each `agree`. |
| 73100068 | No split, though drift | Both sides drifted alike on a key that one's opening hash hid, and only that one checked. | A drift with no key is a suspect if each other side has an unreported drift on such a key. |
| 130000219 | The same | A drift that was overwritten left a trace in a late log's running hash. A faithful snapshot showed that, and the other log had begun as a later copy. | A snapshot's drift with no key and no replica is a suspect if its source has stated no hash since it opened blind. |
| 60002558 | A false `misapplied` | The simulator's second build had its bug in the reducer, but not on a replica that got another payload. So the reducer didn't give that record. | The replica has the bug too. |
| 72000408 | A false drift, with no replica | A faithful copy of a wrong merge has the records of a spoiled restore. The judge let that pass only if it named the innocent loader. | It passes only if it names nobody. |
| 72000940 | A suspect against the records | A merge left just the state that another replica held with a hole, so it may as well have been a load of that. | Such a skip may be suspected. |
| 130000032 | `behind` miscounts | The same, for a late log's opening. In the twin no replica holds the event. | The count may leave it out. |
| 64001271 | A false drift | Both logs began from a stored state, which only one's first hash shows. That is the stated limit on a log with no opening restore. | It passes only with the reading `late_start`, and that state's keys. |

The twins are in `merged_twins_test.go` and `stored_start_test.go`, each beside forged reports that must fail.

## What failed

**A premise that some other replica is seen to have begun without the drift** refuses 64001271 instead. It passed the 60 cases. But it refused about 25 of 300 generated deployments whose logs have no opening restore, in each of two tests, and three specimens with a real drift. The contract says that such a log began empty.

## Cost

`bench week --seed 7612`, before the rule of 130000219: all 730 pages were right with stable names. With pod names 718 were, and 12 were refused for lost records.

## What is left

- Under the reading `late_start` a healthy replica is named, and `healed` speaks only of the first reading.
- `behind` can count one event too few for each that only such an opening or merge holds.
- The premise on a drift with no key reads the other side's whole lineage, in each query that names one past a snapshot of unknown source.
