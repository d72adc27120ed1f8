# Late starts, and snapshots that may be copies

**The problem.** About one generated room in 4,000 got a wrong answer, and eleven were pinned. Three of those were a false `agree` where capture had begun in a running room. [The bug](bugs/rare-wrong-answers-in-small-rooms.md) has each room and its rule.

## What they had in common

| Cause | Rule | Owner |
| --- | --- | --- |
| Hashes were compared at the events that a log's records name, though the agreement took it to have more | Compare at the events that the answer supposes | `facts.SupposedStarts`, read by `backstop` |
| A stated cut didn't end the doubt about a late log's start | What it hears of later came later | `pass` |
| A link between two snapshots with no `from` was taken for a fact | It convicts nobody, gives no second voice, and puts nobody out of use | `lineage.TwinsItsSource`, for `gate`, `roster` and `heal`; `finding` for the vote |
| `behind` counted only the events that the pass had applied | It counts a lineage's own word too | `facts` |

## What failed

| Tried | Outcome |
| --- | --- |
| Asking of every lineage out of use whether a like fault lasts | A scan of all splits for each made `TestManyHealedSplitsTakeLinearTime` take 30 s, not 0.9. An index by event mended that. |
| Past a gap, reading both logs for an event that left the key equal | It was right, but read the rest of both logs for each sighting at each listing. `healed` is `null` there instead. |
| Refusing a drift at a replica's own restore whenever the lineage begins blind and another log opens later (82000113) | It refused a plain bad load in a room whose replicas all open from one stored state. The campaign of 36,000 rooms showed nothing; `sameanswers` did. It was taken back. |
| The first `SupposedStarts` | Its cuts had holes, so some logs' digests met nobody's. New seeds showed that as one more false `agree`. |
| Doubting a twin only on a split's wrong side | The unshrunk room still failed, with the twin on the right side. Ask the seed again, and not only its specimen. |

**Not tried.** Linking a `from` that names a late log would replace two premises, but a log is known to be late only after the links are made. Telling the judge which keys the pass has inferred to be absent would name some drifts that are now refused as `earlier`, but `proof` would have to infer that too.

## Checked

The rules came from about 215,000 rooms, of seeds 76000001 to 82000001. Each batch of new seeds gave new causes, so the tail is long. These seeds gave no rule:

| Aftermaths from 90000001 | a26a5d86 | 58774467 |
| --- | --- | --- |
| Rooms | 64,722 | 64,722 |
| Wrong answers | 11 | 8 |
| Of those, a false `agree` | 4 | 4, of which three are one story |
| Panics of the audit of landings, which another change mended | 4 | 0 |
| Weaker answers than the records allow | 413 | 411 |
| Of those, needless refusals | 219 | 215 |
| Refusals among all reports on the first 16,195 rooms | 14,645 of 74,911 (19.55%) | 14,690 of 74,918 (19.61%) |

So on new seeds the gain is small: an innocent replica for a skip, and two mistakes of `behind`. Each of the eight left is also wrong in the old code's run, by its class. On the 32,000 late rooms from 77000001, which gave rules, two of twelve wrong answers are left, going by their specimens. Many of the campaign's views lose records on purpose, which is why a fifth of its reports are refusals.

`sameanswers` compared about 7,500 answers before each of three landings. Beside the pinned rooms that were mended, four changed:

- A restore's claim of late parents now counts in one listing's lag, and an event from before a log in one report's `behind`.
- One suspect's healing became unknown. By reading, that is the rule for twins.
- One listing no longer says that two replicas differ: its skip is now in doubt, and no later record shows the difference. A check on each would.

```sh
go test ./internal/lab/truth -run 'TestRoomsWithHabits/./^after_' -v -rooms 800 -first 90000001 -timeout 0
```
