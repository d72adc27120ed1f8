# Claims across a snapshot that no `from` traces

**Problem.** About one generated room in 8,000 got [a wrong answer](bugs/rare-wrong-answers-in-small-rooms.md), nearly all across a restore with no `from`. Such a restore is linked to a place that fits it, and the stages then took the link for a fact. One more premise for each seed had stopped paying: the last batch took 11 wrong rooms to 8.

**Rule.** A claim across such a restore stands only if every source that fits has the same differences behind it. Otherwise the split is a suspect, `healed` is `null`, and `agree` needs that no two hashes differ at the same events. A `from` whose place has no record yet is no better than none. `lineage/untraced.go` lists the sources, `facts/untraced.go` compares them, and `gate`, `heal` and `agree` each ask there.

## Options

A census asked 3,039 rooms the same questions under each. It had no registry and no `--live`.

| Option | Still wrong, of 12 pinned | Cases passed, of 60 | Lost of 5,096 answers, by the manual | Lost of 1,386, with no `from` |
| --- | --- | --- | --- | --- |
| Ask again under each source | 7 | 60 | 0.4% | 4.9% |
| Only equal hashes prove | 9 | 53 | 1.1% | 18.8% |
| Nothing past a guess | 2 | 41 | 8.8% | 48.7% |
| Nothing past one that may carry the split | 2 | 48 | 0.6% | 12.3% |
| **The rule's prototype** | **2** | **60** | **0.6%** | **5.3%** |

Asking again doesn't reach listings, and refused a healthy room with 30 restarts. The fourth option made five answers depend on sweeping or padding. All 29 losses by the manual were in captures that began in a running room.

## From the prototype to the product

| The prototype | What was wrong | Now |
| --- | --- | --- |
| A page that agreed asked for the whole room's verdict. | That calls the roll, so any silent recorder refused the page: 4 of 390 rooms among strangers. | One pass over the saved records, which votes use too. Only a source with a split behind it refuses. |
| Any open log made a guessed source unknown. | No deploy that migrates with no `from` got an answer. | Dropped. `silence` knows whether records are on their way. |
| Any blind start made every source unknown. | Each room has one once records expire. | Only one that reaches the snapshot's cut. |
| A source outside the records always mattered. | No resync with no `from` could heal. | Not if the linked one has the very cut and hash, the split has keys, and no replica seems to leave by the link. |
| Only `false` could be proved by the last records. | | `true` too, unless a later hash may hide a change. |

The prototype failed 37 of `verdict`'s tests, which demanded the guesses. The product needed 16 changed.

**Wrong guesses.**

- Logs that open at one cut seemed to be each a witness, whatever their hashes. That brought back two pinned rooms.
- Only roots seemed to have an unknown past. An opening that is linked by a guess has one too, and two more came back.
- A link can point the wrong way: a merge was linked to its own copy, which then passed for a spoiled load. So a copy's doubts are its source's too.

**Premises.** The rule replaces four of the gate's: `sourcesHaveCome`, `holeAroseInTheLoad`, `namedSourceHasCome` and `noUncapturedStateGaveIt`. No specimen needs `copiedTheHole`, but it looks at a hole's later holders and the rule doesn't, so it stays.

## The judge

The judge called the new refusals needless. It now accepts one only if the room has a twin: another record has the restore's cut and state, and other faults behind it, or the snapshot's real past is in no record. It finds that from the real states, and shares no code with the debugger. `TestAnAnswerIsWithheldOnlyWhereASnapshotHasATwin` enacts three such pairs, shows that their records are equal and that the claim is false in one, and has five near twins that must still be answered. The judge doesn't enact a twin for each generated room.

`TestTheAllowancesAreBounded` now also turns each real culprit into a suspect. The judge rejects 96% of those in whole rooms, 82% in late captures with no restores, and 44% in those that open with one.

## The rate

The goal was no wrong answer in 200,000 rooms from unseen seeds. **It isn't met.** At 89d8b886, seeds 102000001 to 102002500 of the eight `after_` scenarios gave 102,607 rooms, counting a seed once in each of six aspects. The run was stopped there for time. Nothing has been tuned on those seeds. The judge rejected 7 answers, or about 1 in 15,000: a false `healed`, a needless warning in a listing, two errors, and three that depend on the sweeper's progress. None is a false `agree` or blames a sound replica. [Six are pinned](bugs/rare-wrong-answers-in-small-rooms.md#open), and the second error wasn't looked at.

Two of the aspects were also run at b9afdfe7, on the same seeds. Each commit has its own judge, and the new one accepts a refusal beside a twin.

| Aspect, 20,000 rooms each | Wrong, before and after | Of those, a false `agree` | Misses |
| --- | --- | --- | --- |
| `whole` | 4, 2 | 2, 0 | 289, 427 |
| `late_with_restores` | 6, 3 | 2, 0 | 67, 10 |

The 427 are 2.1%, which is over the test's bound of 2%. Its usual seeds stay under it.

## The cost

About 600 rooms in memory were asked at b9afdfe7 and with the rules. This had no registry, no `--live` and no late captures, and no fleet was measured.

| Logs | Rooms' answers lost | Pages' answers lost | Healings now `null`, in rooms and in pages |
| --- | --- | --- | --- |
| By the manual | 0 of 605 | 0 of 592 | None |
| With no `from` | 4 of 606 | 3 of 592 | 13 of 389, and 4 of 153 |
| [With no opening restore](bugs/numbered-late-log-convicts-a-healthy-replica.md) | 27 of 598 | 15 of 588 | Not counted apart |

The census missed a loss that a tester then found on real processes: [a spoiled load with a checked `from`](bugs/older-link-refuses-a-load-with-a-checked-from.md), in a capture that began late.
