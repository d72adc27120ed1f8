# When no record proves a healing

[Proofs of healing](proofs-of-healing.md) has since replaced the rules from "A witness for `false`" on.

## The problem

`healed` was a boolean. Where a wrong replica went on from a snapshot of unknown source, or only hashes showed a drift, about 340 lines guessed which
value to give. The judge of real states kept finding rooms where the guess was wrong, and each fix added a guess.

The sweeper had the same fault. It said that two replicas "differ" for any finding that it couldn't name. Once the generator judged listings, that was false in 90 of 2,680 rooms.

## Three values

`Healing` is false, true or null, in JSON and in CBOR, so an older program that reads the nodes' findings takes null for false. A webhook's template keeps a boolean, true only where that is proved.
The prototype kept the boolean and put a flag beside it, so every reader but the JSON took null for healed.

Behind a healed culprit, `lasting` is the earliest split that isn't proved to have healed. Behind one that may live on in a snapshot, it is the earliest that is proved to last.

## Replacing the guesses

Each option ran on the same 1,830 generated rooms, against the code with the guesses. The figures are culprits whose `healed` went from true to null. Whole rooms (1,154 splits), bounds (768) and pages (373) didn't change under any.

| Null if the wrong side was never seen equal, and | Past retention (667) | Begun late (743) | With no restore (506) |
| --- | --- | --- | --- |
| Any lineage in use has an unknown start. Also null beside any log with no hash. | 6 | 8 | 106 |
| Any lineage in use has an unknown start | 6 | 8 | 5 |
| That, unless its hash was compared with the right side's (chosen) | 4 | 4 | 5 |

Under each, one lasting split became a refusal, since a null still set off the checks that guard "all has healed". It no longer does.
The blanket rule for logs with no hash was kept for a while, and dropped once the gate refused "all has healed" beside such a log.

What the wider generator then forced:

- Deleting every guess lost proofs too. Five pinned rooms have a merged snapshot that lists the key, still wrong. That is `false` again.
- A wrong side that ends its log may have moved to a log with no retained record: null.
- A split whose *other* side went on from an unknown snapshot passed for lasting: null, unless two in use still differ on its keys.
  Keeping `false` wherever their running hashes differ made the answer depend on the sweeper (1 of 575 merged rooms, and 2 needless nulls). Without that there are none such, and 7 needless nulls.

So the code shrank by less than the 340 lines.

## Listing a difference with no split

| Rule | Result |
| --- | --- |
| Any finding that hasn't healed | False in 90 of 2,680 rooms |
| It has a key, or both lineages have logged a check; no doubted skip | 80 of 2,680. Doubted drifts and keys that were equal again still counted, as did a check past the events that a laggard shares. |
| The two replicas' last values of a damaged key differ, or their last stated hashes (chosen) | None in a run of 10 rooms for each scenario, in late, listed and merged views |

An expired split that the marks still know is listed as before.

## The week

One run of `bench week --seed 43` on a loaded machine, with no run before the change to compare. With stable names 730 of 732 pages were right, and 2 were refused as `unflushed`.
With pod names 714 were right, the same 2 refused, and 15 refused with records lost. One exited 2 because a log was rearranged during the read, which fails the benchmark. None of these rules gives those outcomes.
That exit came from a log that changed on each try while a parent was awaited, and is a refusal now. The week wasn't run again.

## A witness for `false`

Some 25 generated rooms still had a wrong `healed`, nearly all with a merged snapshot or a late start. In most, `false` was the default wherever a guess kept the split alive, and null was carved out of it case by case.
That is turned round: `false` takes one sighting that is a witness (`healing_witness.go`).

| No witness | The room that showed it, in `lab/truth/testdata` |
| --- | --- |
| The wrong side is in use only through a guessed source | `merged-all_migrate_one_snapshot-85000003` |
| A side ended, and may go on in a log with no records or an unknown start | `listed-all_migrate_one_snapshot-82000601` |
| The right side ended, and the wrong one equals its peers | `listed-all_migrate_one_snapshot-93000006` |
| Only hashes show the damage, and another fault may have moved them | `listed-each_migrates_in_its_own_time-82000813` |
| A late log is "behind" by an event that it may have had before capture | `late_with_none-two_errors_cancel-86000031` |

Values can stand in for a lineage (`healing_values.go`): a snapshot of unknown source has the damaged value, or its hash is off by exactly the damage.

`true` is withheld where the healing match leaves something out: a skipped event's key that the late log never gives, or the snapshot that replaced the healed end.
It is given back where a lineage's hash was compared with all others in use. Without that, 23 of 1,200 rooms with opening restores, `from` and checks had a needless null.

What failed:

- Doubting every guessed source also doubted sound loaders, and 3 deployments of `TestOfLoadersThatMigrateOnlyTheOddOneIsNamed` no longer named the odd one. Loaders are left to their poll.
- Naming `lasting` behind every null culprit named a drift with no replica in one pinned room. It was dropped.
- Ignoring all blank logs as heirs gave a wrong `true` where the capture had missed a member's only restore. Only those that no member list has are ignored.
- "The same log goes on, and the key still differs" would give `false` back to some merged rooms. It wasn't taken: a resync that spoils that key leaves the same records. Needless nulls among merged rooms went from 20 in 1,115 to 39 in 1,396, before the judge allowed for that twin.
- A constructed hash counts a drift or a repeat, or doesn't, by where the checkpoints lie. As a witness it made 3 of 3,400 merged rooms depend on the way of asking, so it is none in a room that has either.
- Not listing a silent log's hole as a difference would take away its only page. The listing says that they may no longer differ.

`bench week --seed 87` with these rules: no wrong answer, and no refusal with all records saved. With stable names 712 of 712 pages were right, and with pod names 697, the other 15 having lost records.

## Two more doubts about merged snapshots

Each can only make `healed` null. The specimens are named for these seeds.

| Seed | It said | Null if | The judge's word on that |
| --- | --- | --- | --- |
| 93000017, and 90000160 shrunk | `false` | No replica is convicted of a snapshot's drift, and its guessed source may have had that unseen (`mayEqualItsSource`) | Right; a miss |
| 90000297 | `true` | The two records that healed it before a merge leave another key unequal, so they are at no match (`recordedEqual`) | A miss |

In 90000297 the damaged key was indeed equal again. But the contract asks for a match, and a counter that every event adds to allowed none there. So the judge stays as it is.

The two misses are in `testdata/unproved`, where null passes and the opposite answer fails.
The first rule also reaches a spoiled resync from a peer, if it has no `from` and that peer never again shows the key or a hash. No campaign and no week was run with these rules.

What failed: the first rule at first asked that the source had ended. That mended both shrunk rooms and neither whole one, where the source goes on with its drift unseen.
Doubting every such snapshot then broke seven tests of `debug/verdict`, which demand `false` where it opens a log and its source goes on. Those are left out of the rule, so `false` is still wrong there if that source did have the drift unseen.

## The sweeper's word on the reducer

It called the reducer wrong once most replayed records had failed. But it replays one replica's record of most events, so one broken replica was enough. That count only calls for a trial, at two logs' ends.

## What is left

Two batches of 2,010 rooms, each in five aspects, had 5 and then 3 wrong answers. Seven were about `healed`, and were mended. So rarer ones may remain.

| `TestNewRooms` | What it gives |
| --- | --- |
| About 1 merged room in 100, such as `two_faults_ancestral` 87600006 and `two_faults_concurrent` 87500010 | A null that the judge calls needless |
