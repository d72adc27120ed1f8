# Listing the splits after the first

## The problem

The campaign's wrong listings were false drifts and skips, in rooms where `bisect` was right. Each had passed the gate.

They shared one assumption. The gate's premises are argued for a split that no other precedes, and a listing has later ones too. A merged snapshot that carries an earlier split's damage differs from its guessed source, and passes for a drift. A late log that may have had one event before it began may have had the next.

## Options

| Option | Outcome |
| --- | --- |
| A premise for each shape | It is what had failed: twenty such rules left the rate as it was. |
| List only what `bisect` names | A second bug in a room would get no post until the first had healed. Not built. |
| Doubt a later drift only if an earlier split shares its key | A healed incident has forgotten its keys, and a hash gives none. Not built. |
| List a later split only if it rests on no guess | Chosen: `verdict/gate_later.go`. |

## The rule

The earliest split is listed if it passes the gate. So is one that lasts though all before it have healed, which `bisect` names as `lasting`. Any other also needs this, and is otherwise at most a suspect:

| Kind | Needs |
| --- | --- |
| `misapplied`, `disputed`, `content` | Records that show it without the reducer. If one leaves a key out, both sides began alike. If one changed nothing, its log didn't begin late. |
| `drift` | A `from` on each restore between its two records, and no start that may be late. An unequal start never has that. |
| Any other | No guessed source, merge or late start in either lineage |

My first version took a restart with no `from` for proof. A resync that undoes a drift passes for one, since the running hash misses the drift, and was listed as a second drift.

## What it costs

The same 1,339 rooms from seed 64000000, with and without the rule. A view pages if it lists a split that lasts, or says that replicas differ.

| Views | Listed without | Listed with | Paged without | Paged with |
| --- | --- | --- | --- | --- |
| 2,678 late, with restores | 1,936 | 1,884 | 1,054 | 1,054 |
| 2,678 late, with none | 1,540 | 1,077 | 855 | 853 |
| 4,538 merged | 6,344 | 5,486 | 2,118 | 2,126 |

That was before a later split had to be witnessed, and whole rooms weren't counted. With the new premises below, `bench week --seed 7521` got 720 of 730 pages right with pod names, and 10 refused for lost records. With stable names all 730 were right.

## What else was wrong

A run that only sweeps, with several late starts and merges for each room, found these sooner than the campaign does.

| Wrong listing or miss | Cause, and rule |
| --- | --- |
| Nothing was ever listed in a room with a lasting skip | Ending a copy of the pass showed a wrong guess. The next visit had the hint, and no reason to go back. It now ends a copy itself, and goes back until that succeeds. |
| Two sound snapshots were a drift, while their sources' logs were behind | Two premises: no open log is short of that cut, and no guessed source stands in for one that the restore names. |
| A late parent was a skip, since a merge's cut claimed it | A premise: the replica doesn't go on to apply it. |
| A drift kept a replica's name that later records took off | A write-up was kept from one listing to the next. A drift's is now compared each time. |
| A dispute was listed as if the reducer were right | The kept write-up spared the reducer its trial. |
| Own hashes outvoted a sound replica | One voter's log opened with a copy of the other's state. One whose hashes have differed since such a snapshot has no voice. |
| One drift had two rows | It was the cause of two incidents. |
| Equal replicas were said to differ | A key's last value counted, though an unexplained hash followed it. |
| A suspect's event had changed nothing anywhere | Such a skip is no suspect. |
| A drift of a key named `*` was placed before its log | That is also the name of a whole state, whose first value a life with no event leaves unknown. Its copies' events now say which it is. |

The judge was too strict three times, each about records that were yet to be sent: a drift's key whose earlier value is unsent, two replicas that outvote a third before the key shows, and a loaded hole that the loader fills later. `unsent_test.go` tries each on both of its sides.
