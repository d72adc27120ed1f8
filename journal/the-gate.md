# One gate, which can only refuse

## The problem

False culprits were mended one at a time, each with an excuse in the judge. An excuse drops a finding, so a wrong one gives a false `agree`: the excuse for a hole at a failover alone caused four bugs. Of the last 33 bugs that testers of fixes found, 23 came from the fixes.

Late captures were worst. Of 2,660 generated rooms with a lasting split, captured late with no restore, 350 got `agree`.

## The decision

Before a split is printed or listed, `verdict/gate.go` asks whether records prove what its kind rests on. If not, the answer is a refusal with a `suspect`. The gate changes no finding, rank or link, so a mistake in it costs only a refusal.

| Kind | Needs proof that |
| --- | --- |
| `skipped` | The replica lacked the event when its log began, no possible heir applies it, and no seal cut a young hole short |
| `duplicate` | A record shows the first application, and no restore in between may have lacked it |
| `drift` from the empty state | No event from before the log could have left that value |
| `drift` at a guessed snapshot | The two logs don't both open late, and neither's cut claims a late parent |
| `misapplied` | The record is no redelivery, and the reducer doesn't just reject the payload |
| `agree`, or all healed | Each late log has given a hash of its whole state |

## What each rule costs

The first prototype, on 6,099 generated rooms in up to six views, refused none of 17,198 right answers on whole rooms, bounds and pages, and 2 of 4,572 past retention. With no restore it refused 2,022 of 2,560 `agree`, those 350 among them, and 210 of 1,912 culprits. Wrong answers there fell from 91 to 2, and with a restore from 14 to 4.

The later premises, on the same rooms, against that prototype. They ended those six. The run was before the replay of first values and the rule of the first 10 seconds.

| Premise | Splits turned into refusals |
| --- | --- |
| Two opening snapshots at different cuts prove no drift | 287 of 2,470 late with a restore. None of those had named a replica. |
| A cut alone proves no duplicate, also one that lasts | 50 of those 2,470, and 57 of 2,220 past retention |
| A split after a possible redelivery is a lead | 106 of 1,705 late with no restore |
| A healed order needs a true match | 26 of those |
| A healed culprit needs the late log's hash | 3 of those |
| An event may precede the log | 33 of 3,836 whole rooms, and 19 of 1,259 pages |

`bench week --seed 7301` with pod names got 687 of 701 pages right and none wrong. 13 were refused with records lost and 1 as `unflushed`, and none by the gate. With stable names all 701 were right.

## Against the last release

A separate model made rooms of 2 to 4 replicas with restarts, moves, resyncs and one fault, and put each to both programs.

| Rooms | Lost to the gate | Rule | After it |
| --- | --- | --- | --- |
| 1,200, of which about 750 open late with restores | 2 duplicates, and 25 drifts with no replica, all from before some log began | A guessed link through the suspect's own record is no second repeat | The 25 stay refused |
| 150 that differed before capture and misapply an event later | 85 answers, refused with no word of that event | The range past the opening restores gives a lead | 76 have it |
| 200 late, with no restore, and a skip in their first 10 seconds, as in any file with no times | 86 of 179 culprits | Equal values at the events before it prove the lack | 16, of which 7 are leads |
| Healthy small rooms 40,000 to 100,000 | 7 false culprits | Three premises were widened | 1 (seed 85843), which [a further premise](bugs/claimed-parent-that-changes-nothing-makes-a-drift.md) refuses |

In busy rooms the search for ancestors ran into its limit inside the log's first 10 seconds, and refused drifts thousands of records on. It stops at those records.

## What failed

- **Taking a witnessed, lasting difference for proof of a skip.** The judge constructs a late log's values, so 164 of 20,000 healthy rooms got a culprit.
- **Only recorded matches as that proof.** A key with one event always in flight has none, so the match is constructed by replay.
- **Refusing a cascade whose key no record gives again** refused 249 of the week's 767 pages, but only 1 generated room.
- **Never naming a replica against a guessed source** removed 1 false name and 53 true ones.
- **Taking any check, or any use of the key, for proof of a skip.** Both may show just that the replica had the event. `TestNoStartOfCaptureConvictsAHealthyReplica` got a culprit in 117 of 3,000 small healthy rooms, which the big generator seldom makes: its logs rarely begin after just one or two events.
- **Equal values as proof of a skip in a late log.** Counters coincide, and a parent may come late or again. The rule is now an ancestor that the log applied after its first 10 seconds.
- **Doubting a first drift whenever the replica lacks an event on that key** refused 391 of 26,014 tiny rooms. Replaying those events from the empty state, to see whether they can leave the value, brought that to 79.
- **Doubting whole states that begin unequal.** Replay has nothing to go by, and it refused 1 in 30 such tiny rooms.
- **Letting a late parent mark where a late log's skips begin.** Whether the pass had read it yet decided the findings, so one way of asking refused where another named a split.

## What is left

- With no opening restore and no sign of a late start, a skip or a drift gets both readings. [Proving a start](proving-a-start.md) has the rules that replace some of those above, and why it isn't refused.
- Two replicas of one build can outvote a third's opening snapshot, which is then named for a drift (`late_with_restores/two_builds` 82000022).
- In about 1 late room of 500, two ways of asking give different refusals.
- No search follows more than 1,024 ancestors or 1,024 replayed states. A limit of 4,096 records [gave wrong answers](proving-a-start.md#a-search-that-stops-proves-nothing).
