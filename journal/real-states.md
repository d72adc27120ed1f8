# Judging by real states

## The problem

[The first oracle](oracle.md) read the same records as the debugger, and so shared its blind spots. It grew to 1,900 lines, and was changed in about twenty-five places, mostly to accept more. A prototype that knew the replicas' real states found the debugger wrong on 1,565 of 360,114 three-event rooms with a restore, and that oracle accepted 1,440 of them.

The new core runs its own definition as the oracle for its fast paths. That can't show that the definition is right, or rightly coded. So `internal/lab/truth` was written from the contract and the design alone, without sight of the new core.

## Options

| Option | Why not, or what came of it |
| --- | --- |
| A second coding of the definition, from the records | It needs constructed cuts and rules for shared faults, which is where both would go wrong alike. |
| The prototype's grader, of 45 lines: one planted fault, end states, and equal sets of events key by key | It knows no rank, no second fault, no tied keys and no lineage, so it can't judge a generated room. |
| Teach the fast generator's `Truth` to follow damage across restores | It follows what a value should have been. The contract says that healing is never judged by what might have been. |
| **Keep every real state, and ask only whether a report contradicts one** | Chosen. One judge serves tiny rooms and generated ones. |

The generator is tuned for a million events a second, and the benchmarks depend on its bytes. So the new kinds of room are not switches inside it. It tells a story, with no values, and a plain second stage enacts that. A test holds the two to the same records, which also keeps the old failing seeds the same rooms. The old tests' edits of records became edits of stories, so an edited room has real states too.

A match is found as a strongly connected component: an event needs whatever either side applied before it on a shared key. The judge reads the real values there and replays nothing, except to see that two events don't commute, and that a skipped or altered one has an effect.

## Checking the judge

There was no new core to try it on, so it was tried on the released debugger and on the definition's prototype. Neither reports `behind` or `witnessed`, so those two checks were off.

| Debugger | Rooms | Rejected |
| --- | --- | --- |
| The prototype, on tiny rooms: two replicas with a restore, three replicas, four events | 952,529 | 0 |
| The prototype, on 48 scenarios, each also with bounds or fewer replicas | 9,600 | 39 |
| The released one, on three events with a restore | 361,515 | 3,693 |

Of the 39, 21 are `disjoint`, which the prototype lacks. Most of the rest fit three known departures from the contract: it matches a batch's keys one by one, it drops a split that healed before a named replica's own log began, and with `--since` it says that all has healed while an earlier split lasts. I read their summaries, and not their records.

| The released debugger's 3,693 | |
| --- | --- |
| `healed`, though the key was never equal again | 2,971 |
| A drift that all sides made alike | 418 |
| Not `healed`, though all in use end equal | 175 |
| `agree` despite a skip | 70 |
| A drift that never happened, or on other keys | 52 |
| Not the earliest | 7 |

That is more than the 1,565, and the rooms are not the same ones: these have six ways to record a restore, and more kinds of drift. The first row is the contract's new rule for healing, which the prototype's grader didn't check. I read a sample of five of these classes record by record.

To see how much it lets through, each accepted report of the prototype was spoiled in four ways:

| Spoiled report | Two replicas and a restore | Three replicas |
| --- | --- | --- |
| Another event | 3,127 of 3,127 caught | 6,458 of 6,458 |
| Another replica | 5,743 of 5,929 | 11,834 of 11,834 |
| `agree` | 7,906 of 8,146 | 16,027 of 16,245 |
| `healed` flipped | 7,157 of 8,146 | 15,047 of 16,245 |

In the samples that I read, what passes is a drift that a snapshot copied with no check, an order split that only a constructed cut shows, a wrong side that every replica took, and the healing of one split under another. Those are left to the definition.

## What I had wrong

- **"An unequal match is a split."** Not where keys depend on the state. 5 of 100 healthy boards had one, and none of 500 once the following was allowed for. A card moves into a list, and out again. One replica renames the list first, and the other last. Neither rename touches the card, so the first move and the rename are a match, at which the card has two different names. The next move mends it. The definition must go on to the next match there, and the judge now demands nothing of such a key.
- **"A lineage that holds the same drift is wrong alike."** Only if its records show it. If a copy's restore states the drift and the source never does, the logs can only blame the restore.
- **"Real equality is healing."** A hidden drift makes two states equal that the records show as different. Both must be equal.
- **"The real source is the lineage."** With no `from`, a restore continues its own lineage if that held the same state. So such rooms are never asked about only some of their replicas. And a drifted snapshot with no `from` matches no log, so nothing can be demanded of its keys or healing.
- **"A key's last match needs no replay if no shared event follows."** A repeat of a shared event can follow an unshared one. That was 1 room in 206,382 with four events, and none with three.
- **"A snapshot's cut lists its holes."** The first 17,099 rooms never gave the released debugger's best-known wrong `agree`. A replica that doesn't know that it skipped an event gives a cut with no hole. Both kinds are now generated.

An early build of the new core, run as a black box, then showed more mistakes of the judge's:

- A replica that stops with an old value is unequal to the others at their last match, and yet the split may heal. "They end unequal" now needs the key's last use on both sides.
- A parent that comes late is skipped as of an `--until` before it.
- A lead's range ends early, and that end is one more match.
- A hidden drift can take a card out of a list. If no record gives the card again, the logs are those of a cascade that stopped short. That is a fourth thing that no log can decide, though the replica is the same either way.

Padding that descends from its event would change causal depths, and so the choice among concurrent culprits. Padding that is spread freely would change which replicas hold the same events. So each filler has an origin of its own and no parents, and follows its event on every replica, even one that skipped it.

## A second reading, against the new core

Each class of failure was then read again, room by room, by someone who had written neither the core nor the judge. The rule: the judge changes only where it contradicts the contract, or asks what no debugger could know. Not knowing is no excuse where a refusal is open, so a duplicate whose twin has expired got no allowance.

Of about 40 classes in 12,000 generated rooms and 600,000 tiny ones, these were the judge's. The first four are proved by two rooms with the same records.

| The judge demanded | Why that was wrong |
| --- | --- |
| That a spoiled `whole` restore is placed at the restore | With no hash, the next `before` stands for it. |
| A split for a repeat, beside a `whole` copy that gives only its cut | The copy may have been taken after the repeat. |
| That a spoiled restore is named, and not its copy at the same cut | With no `from`, each may be the other's source. |
| That unequal ends never agree, whatever has expired | A running hash adds up what events changed, so it misses a drift. If one side's records of the key are gone too, nothing is left. |
| That a copy of such a drift isn't blamed | The source's hash no longer matches the snapshot. |
| A split for an event whose other record lies past `--until` on the bound's own log | After a rollback that log applies events of the cut again. |
| `agree` up to `--until` if no match ever differs | The range's end is a match, and may show an order that no other does. |
| That a diverted cascade has healed if all end equal | It has a wrong side, and all may have taken it. |

I also allowed a healed split for a drift that a snapshot with no `from` copied, thinking that an unequal start and a later drift could give the same records. They do, but the twin room showed that those two lie in one stretch, and so are no split either. The allowance went again.

A cascade that a drift diverted looked like the judge's too, but where a later record gives the key, the design calls it a drift. It stayed. The judge also became stricter: a drift that an event of its own log showed must come with its key.

Asking whether any two crossed events commute on every real state took one room seven minutes. Only a put or a grab can fail to, so the judge looks for those.

A page was first judged with the whole room's causal graph. That counted an event as skipped by way of records that lie past the page, so a page now gets a judge of its own, which knows only the two lineages. The wrong reducer that sweeps gives values which no replica recorded. One that happened to reproduce a fault could rightly hide it.

### The benchmarks' truth

The fast generator's `Truth` healed a key's count and register apart, and the contract now wants the whole key equal at a match. It doesn't know where the matches are, and following them on a hot key would cost a look-up for each delivery. Giving each fault a key of its own would make it exact, but would take the faults off the hot keys. So it works out what holds wherever the matches lie: equal at the range's end is healed, and never equal again is lasting. A question that hangs on anything between is not asked. On the hot key that was the whole room, so its first fault is now a miscount. `lasting` must now be the earliest, also among splits from before `--since`, where any was accepted.

## The allowances that came with the long runs

Long campaigns cut each failure down to a specimen, and some specimens were mended in the judge. A model that had written none of those changes then read them. It switched off `mayCopy`, `mingled`, the two newest parts of `unnamed`, the step in `mends` and the padding rule in turn. Each was needed by just one specimen, and all but `mends` were wider than that needs.

"Twins" are two rooms with the same records in `twins_test.go`, but for hashes that no record explains. A "near twin" is one step from such a pair, where the records decide: the judge must reject the same report there, and the debugger must get it right.

| The judge allows | Why | Proof | Narrowed to |
| --- | --- | --- | --- |
| A skip on the replica that restored it (`inheritsSkip`) | The record of its first descendant is lost. | Twins | A loss after the skip, or a gap |
| An order that no real match shows (`mayMatchSooner`) | A lost or skipped event may not have tied it to later ones. | Twins | Where the kept records don't tie them too |
| No split for a spoiled restore at its log's own cut (`mayRestart` in `shows`) | With no `from`, it may leave no lineage behind. | Twins | |
| A drift that all share, named at another replica's restore (`mayCopy`) | Such a restore may as well be a copy of that one, and leave a sound lineage behind. | Twins, a near twin | Where the named replica once stood at that cut |
| A drift that both share, named at one's hash (`mingled`) | The other's hash holds a second drift, so it says nothing of the first. | Twins, three near twins | Where the two hashes don't hold the same drifts, and no record gives the shared one or, with the whole history in view, the other |
| A drift that both share, named at one's hash after a loss (`twinIsLost`) | The key's earlier records are gone on both sides, so nothing puts a key to the hash, or shows the other's drift. | Twins, two near twins | A report with no key, where a lost record had given the key, or no record gives its drifted value. An absent key's next value explains the hash. |
| A check's drift with no key, that hasn't healed (`unnamed`) | Its key drifted again before any record gave it. | Five pairs of twins, seven near twins | A report with no key, where every later hash is masked by a drift whose value no record gives, and no difference of two hashes. A difference that holds two drifts tells nothing if one of them drifts again under one hash with the key, by the first hash after its use, and no record gives the other. |
| Not healed, though a key was equal in a stretch that spans the fault (`mends`) | The key's match lay before the fault, and the contract asks for a later one. This is a correction: the specimen really ends unequal. | A specimen | |
| Not healed, where two wrong lineages differ (`apart`) | Two in use that end unequal need a split that lasts. | No twins | Where no match since has mended it |
| Not healed, though all in use end equal (`bothInUse`) | With one replica in use there is no pair to be equal. | No twins | Where that one has a fault |
| The one replica without a drift that all others restored at their start (`leavesOpen`) | With no `from`, that is an unequal start, and the others agree against it. | No twins | Opening restores, and a replica whose log tells of the key |
| `agree` with padding, and `disjoint` without (`padsASkip`) | A replica gets the padding of an event that it skipped, so the rooms really differ. The judge rules on each. | A specimen | Rooms with such padding |
| A replica under `behind` though a restore continues it, also where it ends in a `whole` restore with no hash (`mayUse`) | The restore that says so has expired, or lies on a replica that wasn't named. | Twins for expiry, two near twins | Where every such restore is out of view. Any expiry, or any replica left out, used to be enough. |
| A restore's drift, on a key whose earlier drift it shares with its source (`hasLike`) | The source never shows the second drift, so the restore differs from its log. This is a correction: the first drift says nothing of the second. | Twins, a near twin | Nothing: only a drift that the same record shows in both is passed over. Its other callers demand more for it, or put a lineage on its right side. |

Two more were withdrawn: a lineage that goes on across idle records (`goesOn`), and a log that is read only until it first has the cut of `--until`.

`unnamed` was the widest. It looked only at the first hash after the key's use, so "not healed" passed even where a last check was clean.

The check also found a wrong answer that `mingled` had let pass. Where a later event gives the second drift's value, taking that from the source's hash leaves just what the restore showed, so the first drift is shared. The debugger now subtracts, and the judge demands it.

With a bound or a loss, `mingled` doesn't ask whether a record in view gives the other drift, so there it is wider than the records need.

The judge is inexact in three more places:

- `divides` is too wide. It takes a drift that both share for a split unless they end with the same events.
- `twinIsLost` is too wide where a later record gives all that a check hashed.
- `unnamed` is too narrow where two keys' second drifts share a check of their own before either key is used. It rejects the debugger's "not healed" there, which a twin shows to be right.

The judge later came to check rank under every bound and loss, and `healed` under `--since` and retention. That found [one wrong answer](bugs/overwritten-drift-lasts-past-retention.md) at once. It gained three allowances, none with twins of its own: those for merged snapshots (`merged.go`), "not healed" beside a snapshot whose source has expired (`restoresFromLost`), and a drift with no replica just after a `whole` restore that has neither a hash nor `from` (`leavesOpen`).

A hole in a lineage that its replica left is no skip if the replica then applies the event (`noteLateParents`). The judge used to demand that it be named, which is [a false culprit](bugs/crash-while-a-parent-is-late-blames-a-healthy-replica.md) if the event was only late, and the two leave the same records. It now rejects that name where the view shows the event come, and accepts either answer where it may not. Such a lineage's unequal matches are not demanded, but its other faults are. Where a snapshot lent the hole, [its age decides](bugs/rollback-moves-a-skip-to-its-loader.md) which name is accepted.

## Which allowances are still needed

A model that had written none of these changes gave some 60 allowances a switch each. It judged every accepted report again with each one off, in the quick share, 5,700 late captures, as many merges, and some of the features' and the tiny rooms.

| Allowance | What it passed beyond its reason | Now |
| --- | --- | --- |
| A drift at an opening restore or a merge's (`beganApart`, `mergedApart`) | Any key, and any replica if an order mattered anywhere in the room | The key really went wrong, on that replica, on two that outvote it, or by an order before that restore (`fitsDamage`). Twins. |
| `healed` in a late capture or a merged room | Everything | Judged, but for "not healed" on a split from before the capture or the merge |
| A merge ends a lineage (`endsEarly`, `cameLate`) | Any two lineages, and any late parent | Only the lineage that merged, and a parent that the merge brought. Twins for the parent. |
| `behind` in a late capture with no members lines | Everything | Only where an opening restore has another log's last cut |
| `disjoint` after a loss | Everything | Only if the kept records share no event |
| A drift with no replica after a loss (`leavesOpen`) | One that two kept records show | Only if its own log can't show it. Twins for the restore with no hash. |
| A drift in own hashes | Any place | Not before it happened |
| `restoresFromLost` | Any split, while anything differed | One whose keys still differ. It follows the definition, and has no twins. |
| `linked` | Nothing | Twins |
| A late parent that an expired restore claims (`claimedOutOfView`) | A false `duplicate` | Only a refusal. Twins. |
| A late parent in a lineage that was left (`awaitsEvent`) | All its unequal matches | Those after the hole, on that event's keys |

Four went, since no room needed them: the replica that others outvote at their start, any keys for a drift with no `from`, a refusal while a parent is awaited at `--until`, and a second reason to refuse a merged room with a fault. `leftUnequal` is needed by 8 of 8,000 rooms with no orderly replica, and the like faults of a log with no opening restore by 2 of 4,500 late captures.

Judging `healed` showed at once that [a merge healed splits that last](bugs/merge-heals-a-split-that-lasts.md), in about one merged room of 150. So does about one late capture in 1,500.

These have no twins: `outvoted`, `leftUnequal`, `precedingHides`, a merge's drift on its loader or on an outvoted replica, an order that a merge's end shows, and `behindTheMerge`. The widest allowance has none either: once a room's start is out of view, any refusal as `expired` or `earlier` passes, unless the room is sound or all its faults are plainly in view. One late capture in six uses it.

## The changes since d583ae0

A model that wrote none of the changes read each one to a checker or to a test's demands.

| Change | Verdict |
| --- | --- |
| A false `duplicate` passed where an expired restore claims a late parent | Looser without a reason, and undone: the twins excuse a refusal, which is right for both, and no false culprit. Three pinned seeds are now expected to fail. |
| A refusal passes there (`claimedOutOfView`) | Looser, with twins |
| A page's ends may differ on a late parent's keys (`differ`) | Looser, with a reason: they really do in a healthy room. A test rejects the two cases next to it. |
| `pos > 0` in `mergedApart` | As strict: it only narrows an allowance. |
| Two tests of late logs in `internal/cli`, lost to a new file of the same name | Restored. They pass. |
| One node of two may no longer take the other out | The old demand was [unsafe](bugs/mistyped-second-node-stops-a-cluster-of-one.md). Two tests stand in its place. |
| The other tests of open bugs that became plain ones, and that of an old recorder's knocks | As strict or stricter |

## Cost

With pages, a room of the campaign takes about 0.2 s of a busy core, and the quick share 22 s on two. Before those: making a tiny room and judging it takes 40 to 190 µs on a busy shared machine. A room of the campaign takes about 0.1 s for its 14 queries, of which the judge has 4%. A number is decoded digit by digit into a room's choices, so any share can be run without listing the rest.
