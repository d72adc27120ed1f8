# One owner for each fact, and one place that decides

**The problem.** `verdict` had 21,184 lines in one package, after [`report`, `visit`, `roster` and `silence`](roster-and-silence.md) had left it. [Its stages](verdict-stages.md) were types, but each embedded the driver's own query, which the search for a lead changes as it goes. Outcomes were set first and taken back later, in `verdict`, `inspect` and `casefile`. Of the last 84 bugs, 39 had come from fixes.

## The design

| Package | Lines | Takes | Gives |
| --- | --- | --- | --- |
| `facts` | 2,800 | An `Input`, which is a copy of the question, and a pass's result | `Extent`, `Facts` |
| `finding` | 4,000 | Those | A `Set` of splits, blamed and ranked |
| `gate` | 4,400 | A finding | A `Doubt`, or none |
| `heal` | 1,500 | A finding | Its healing |
| `culprit` | 1,700 | A finding | A proved `report.Culprit` |
| `analysis` | 200 | An `Input` | All of the above, in order |
| `agree` | 1,100 | A set with no split in range | A `Doubt`, or none |
| `listing` | 1,900 | An analysis, and the last listing | The next |
| `verdict` | 4,100 | A query | A `Claim`, or the first `Doubt` |
| `ruling` | 200 | Those | The report |

`Decide` refuses a claim of nothing. Before, a query's outcome was `agree` from the moment that no split was found, until some check took it back.

## Options

| Question | Tried or weighed | Outcome |
| --- | --- | --- |
| How are values kept read-only? | Private fields with a method for each would have changed nearly every line, and `judge.Split` lies open inside a finding anyway. | A test type-checks `debug`, and fails on a write to another stage's field through a pointer. It found four that I had missed. It can't see a method that changes its own value. |
| Should each value be complete, and embed no earlier one? | A fact may cost a whole log to read, and an answer needs two of up to 64,000 splits. | Values are lazy, and embed the earlier ones. Across packages only exported names are promoted. |
| Should `Decide` get all doubts? | The same cost: most are reads. | It gets the first. `pipeline.go` has their order. |
| Should a doubt say which part of a claim it blocks, and `Decide` derive the lead and the suspect? | About half of the places that give one name a split that is in no claim. | A doubt names them itself. |
| A stored field for what can't be replayed? | The marks are content: the chain's hash covers them, and reducer commands of 98968dba read them from the build. Go code needs only one of the five. | No format changed. `history/build.go` alone parses them, into `history.Caveats`. |

**A wrong guess.** A trial partition had had 89 names that pointed upwards, so I expected a long untangling. Once about 70 declarations had moved to their owners' files and the stages had a copy of the question, one constant was left.

**What is still changed after it is made.** A driver may end an extent's lineages or excuse its edges, before any stage has it. `FollowOnHeirs` tells a finding what a second pass has shown. `RestsOnExpired` may change the sighting that one stands for. `facts` waits for late parents, and two replays have deadlines, so the drivers aren't the only readers of the clock.

**It is no smaller.** `debug` grew by about 800 lines through the split and `ruling`, most of them imports and package comments. The review had hoped to lose 2,000. Few rules were copies: the rest ask nearly the same question, and must err in opposite directions.

## Rules that were merged

| Rule | Was in | Is in | Changes an answer |
| --- | --- | --- | --- |
| Six tests of whether a replica has left | `facts`, `heal`, `listing` | `roster` | No |
| A hole's age, by proof and by the log's own times | `facts`, `gate`, `agree`, `listing` | `facts/holes_age.go` | No |
| Whether an unheard run may fill a hole | `silence`, `listing` | `silence` | No |
| Healing against the last records | The query, the listing | `heal` | The split that was asked for can lose its healing too. |
| What a lead must pass | Two functions | `nameIfSure` | A skip is no lead while missing records may hold its event. |
| Who is behind, as `silence` needs it | Known for a culprit, and not yet for an incident | Known for both | An incident's skip on a closed log that was left behind is doubted like a culprit's. |

The last three come from reading. No test's answer shows them.

## The premises

Five had no room in which their loss changed an answer, and two more had been added since. Six have one in `gate_cases_test.go`, and `noLateLogGaveTheHole` has gained a specimen. None was deleted. One of the new rooms showed [a wrong answer of `--quick`](bugs/quick-names-a-snapshot-whose-cut-claims-too-much.md).

The two about rounding had none because a `memory.Source` has epoch zero, which passes for the first release. So the campaign too compares all its numbers by that release's rule.

## Where ten bugs would be fixed

These were drawn at random from the 274 that `verdict` or `truth` tests. I placed them myself, so this is no independent review.

| Bug | Owner | It also had |
| --- | --- | --- |
| [Two payloads with no snapshot](bugs/two-payloads-with-no-snapshot-are-refused.md) | `culprit` | |
| [Two outvote a healthy loader](bugs/two-that-share-a-fault-outvote-a-healthy-loader.md) | `finding` | A second cause, in `verdict`'s haste |
| [A replica that moved stays listed](bugs/replica-that-moved-after-a-gap-stays-listed.md) | `roster` | A test of its own in `listing`, now moved |
| [A lasting split is called healed](bugs/late-capture-calls-a-lasting-split-healed.md) | `heal` | `finding`'s damage, whose comment now says that it isn't the place |
| [A bad first snapshot replays a log](bugs/bad-first-snapshot-replays-the-whole-lone-log.md) | `facts` | |
| [A deploy swamps the sweeper](bugs/one-deploy-swamps-the-sweeper-for-an-hour.md) | `pass` | |
| [An unheard member's snapshot](bugs/snapshot-from-an-unheard-member-blames-the-loader.md) | `finding` | The backstop, which the manual now calls a second opinion |
| [A late parent while its replica moves](bugs/sweeper-lists-a-late-parent-at-once-if-the-replica-is-moving.md) | `roster` | A test of its own in `listing`, now moved |
| [A cascade after a drift](bugs/cascade-after-a-drift-is-called-misapplied.md) | `culprit` | |
| [Logs begun with a write in flight](bugs/healthy-logs-begun-with-a-write-in-flight-are-refused.md) | `analysis` | `lineage`, where a log's own records suffice. They stay two, by their evidence. |

## Checked

`sameanswers` compared about 7,300 answers at each step. The split changed none. `Decide`, the merges and the first three fixes changed those of two tests, both by a fix. One run showed a third, which another commit between the two had caused.

| Seeds | Rooms | Wrong before the split | Now | Weaker than they might be, before | Now |
| --- | --- | --- | --- | --- | --- |
| Aftermaths from 71000001, before their own fixes | 40,548 | 28 | 27 | 263 | 262 |
| Aftermaths from 74000001, which gave no rule | 32,373 | 16 | 8 | 226 | 207 |
| `TestNewRooms` from 75000001 | 5,865 | Not run | 1 | Not run | 44 |

No room in these fails that didn't before the split. For the last row, only the 45 that fail were asked again. The wrong ones count panics of the pass's audit of its landings, which only tests run: 7 in the first row, and 1 now in the second. [Twelve were mended](bugs/rare-wrong-answers-in-small-rooms.md) from the first row and from 40,560 rooms at 73000001.

```sh
go test ./internal/lab/truth -run 'TestRoomsWithHabits/./^after_' -v -rooms 400 -first 74000001
```

## A reviewer's trial

A reader who wrote none of it took five past bugs at random, and placed each from the architecture's page and the package comments alone. **The trial failed:** three guesses were right, and only two rules have one place.

| Bug | Guess | Where the rule lives |
| --- | --- | --- |
| [A split from before `--since`](bugs/quick-names-a-split-from-before-since.md) | Right | `showsBeforeSince` in `verdict`, and by other rules in `finding/rank_since.go` |
| [A recorder on one node's roll](bugs/recorder-on-one-nodes-roll-is-not-waited-for.md) | The wrong file | `rollcall.go` in `client` alone, which the page now names |
| [A drift taken for a late start](bugs/wrong-reducers-marks-take-a-drift-for-a-late-start.md) | Right | `followsCapture` in `analysis`, and `KeysChangedBy` in `lineage` |
| [A pair that agrees over a lost source](bugs/named-pair-agrees-over-a-lost-source.md) | The wrong package | `traceMakers` in `silence`, and `noteHiders` in `facts` |
| [The healing of like loads](bugs/healing-of-like-loads-hangs-on-where-cuts-meet.md) | Right | `onlyWitnessesAnEcho` in `heal` alone |

## After the trial

| Rule | Was in | Is in |
| --- | --- | --- |
| Where a snapshot's maker may lie | `noteHiders` in `facts`, `traceMakers` in `silence` | `silence/orphans.go` |
| Whether a split's record precedes `--since` | `showsBeforeSince` in `verdict`, and `finding` | `finding/rank_since.go` |
| Whether a skipped event shows a late start | `followsCapture` and `occupied` in `analysis`, and `lineage` | `lineage/late.go` |
| How long a log went on, by a clock that may step | `scope`, `silence`, `gate`, `facts` | `scope/age.go` |

The first merge showed that the copies had [a wrong answer](bugs/named-pair-gets-a-later-culprit-beside-a-cut-off-server.md) between them. The other three changed none of 7,444 answers. They were compared in one run. The last wasn't in the trial: I had listed it as merged above, and three copies were left.

The page's one table had mixed facts, claims and ways of asking, so several rows fitted one bug. It now has three, in that order. `finding`'s comment had listed rules that four other packages apply, and now names their owners.

**Still in two places.** Lost records bear on a split in `gate`, where they may explain it, and in `silence`, where they may hide another. Whether two last records differ is asked in `finding` and in `backstop`, which is meant to share no code.

## A second reviewer's trial

A model reviewer that wrote none of the code tried 64a1076a against this bar: "a reviewer who didn't write it can say, from docs/architecture.md and the package comments alone, where each of five past bugs would be fixed, and finds one place for each."

**The trial failed:** four guesses of five were right. Each of the five rules is in one package.

`shuf` drew them once from 376 bugs, and none was put back. Those are the bugs that aren't marked open, say how they showed, and have a test in `internal/debug` or `internal/lab/truth`. The reviewer saw each one's title and "How it showed", and wrote down its guesses before it read the causes, the code or this file. It then looked for copies of each rule by its callers and by `git grep`, which can miss one in other words.

| Bug | Guess | Where the rule lives | Near it |
| --- | --- | --- | --- |
| [Two drifts far apart cancel](bugs/drift-on-hot-key-named-by-replica-name.md) | `judge`: right | `beside` in `judge/floats.go` | `aPeerDriftedAlike` and `driftedAlike` in `finding`, and `driftedAlone` in `gate`, ask whether another side made the same change, for blame, damage and a premise. |
| [An overwritten bad load is refused](bugs/overwritten-bad-load-is-refused-with-own-hashes.md) | `judge`: **wrong** | `comparedOnlyBefore` in `finding/causes_own_hashes.go` | `causeMayLast` in `heal` also weighs own hashes against their cause. |
| [`cat` stops at expiry](bugs/expiry-during-cat-drops-the-rest.md) | `inspect`: right | `Listing.Walk` in `inspect/list.go` | Before the first record it leaves the same race to `scope.Read`, whose row fitted too. |
| [Whole states that were never compared agree](bugs/whole-states-that-never-match-agree-past-retention.md) | `agree`: right | `requireWholeStatesCompared` in `agree/whole_states.go` | |
| [No fault on a busy key is named](bugs/hot-key-after-opening-restores-gives-no-culprit.md) | `judge`: right | `sighted` and `follows` in `judge/floats.go`, with `followsRoot` in `hashes.go` for a change that only a hash shows | `finding/rank_since_states.go` has its own test of "after all that the other side has lost", for a split that has expired. |

**Why the guess was wrong.** The page names own hashes only in `judge`'s row, which comes before `finding`'s. The second choice was `gate`, for the `undecided`. `finding`'s comment does say "which splits only echo a drift or a skip", but not that unequal own hashes are such a split, and its row on the page doesn't mention echoes. That row has since been given both, and no further trial was held.

### Lines of `internal/debug`

These count all lines of Go files but `_test.go`, with comments and blank lines. The total has grown by 13,933 lines, or 21%, which includes new features. The largest package had 22,245 lines, and now has 6,887.

| Package | 98968dba | 64a1076a |
| --- | --- | --- |
| `sweep` | 5,187 | 6,887 |
| `inspect` | 5,445 | 5,759 |
| `pass` | 6,872 | 5,712 |
| `gate` |  | 4,470 |
| `judge` | 4,437 | 4,462 |
| `verdict` | 22,245 | 4,101 |
| `finding` |  | 4,064 |
| `facts` |  | 2,835 |
| `timeline` | 2,501 | 2,716 |
| `render` | 2,128 | 2,484 |
| `archive` | 2,462 | 2,447 |
| `lineage` | 2,065 | 2,341 |
| `replay` | 2,047 | 2,293 |
| `listing` |  | 2,234 |
| `scope` | 1,904 | 2,185 |
| `collate` |  | 2,133 |
| `calm` |  | 2,126 |
| `serve` | 1,881 | 2,052 |
| `culprit` |  | 1,705 |
| `heal` |  | 1,573 |
| `marks` | 1,384 | 1,551 |
| `silence` |  | 1,428 |
| `lookup` | 1,368 | 1,377 |
| `visit` |  | 1,346 |
| `casefile` | 1,045 | 1,230 |
| `agree` |  | 1,157 |
| `roster` |  | 941 |
| `ask` | 666 | 860 |
| `proof` | 648 | 843 |
| `rebuild` |  | 730 |
| `compare` |  | 706 |
| `backstop` | 591 | 626 |
| `report` |  | 558 |
| `jsondiff` | 212 | 411 |
| `expected` |  | 237 |
| `ruling` |  | 199 |
| `analysis` |  | 178 |
| `audit` | 132 | 133 |
| `tap` |  | 63 |
| **Total** | **65,220** | **79,153** |

```sh
git grep -c '' 64a1076a -- 'internal/debug/*.go' ':!*_test.go' | awk -F'[:/]' '{n[$4] += $NF} END {for (p in n) print p, n[p]}'
```
