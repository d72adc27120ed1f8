# When no record proves a healing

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

## Still wrong

When this was written, five shrunk rooms had a wrong `healed`, all with a merged snapshot or a late start. They weren't traced. In `TestNewRooms` they are `late_with_restores` 80000205 (`many_faults`) and 80000323 (`one_key_drifts_on_most_replicas`), and `merged` 80000236 and 80000304 (`one_bug_many_times`) and 80000338 (`one_key_drifts_on_most_replicas`).
