# Faults that meet

Random faults found almost none of the losses that model testers showed in eaa506e6: each takes two ordinary things
that meet. So the fault simulation got fifteen kinds of meeting, from seed 1,000,000,001. A model wrote them with
those bugs' reports at hand. The seed picks the nodes, the timing and up to four other faults. So this shows that the
checkers see such bugs, and not that the simulation would have thought of them.

## In eaa506e6

The new schedules were copied into a scratch checkout of eaa506e6, whose product code was unchanged. No fix was undone
in today's code. That release has no `Drain`, `PlanLoss`, `GivesUpZones` or witness in memory, so the copy used
`SetState`, `RemoveLost` and a plain `Move`, and had no reboots. Its audit got today's rule for zones.

Of the first 300 schedules, 20 of each kind, 77 failed. They are matched to bugs by their trigger and what they showed,
and were not traced in the code.

| Bug | Kind | Failed | A seed, less 1,000,000,000 | What the checker saw |
| --- | --- | --- | --- | --- |
| D1 | Interrupted change that deletes | 14 | 42 | A later command put the short retention in force. In some, healing never began. |
| D2 | Change that gives up the zones | 6 | 45 | An acknowledged record lay in one zone. |
| D4 | Rollback beside a dead node | 19 | 9 | A read lacked an acknowledged record. |
| D5 | First folder beside a dead node, with a command | 6 | 67 | The raised retention was back at 20 s. |
| D6 | The same, with none | 4 | 22 | The cluster was whole, and no disk had an acknowledged record. |
| D7 | Late tails at the edge of retention | 3 | 61 | A tail had expired 2 to 4 s after it was sent and acknowledged. |
| D10 | Repeats at the edge of retention | 13 | 17 | Fresh records expired when the node with the old copy returned. |
| D17 | Roll call on an emptied node | 9 | 8 | `agree` over the records of a server that was cut off. |
| D18 | Time bounds over damage | 2 | 170 | The time of position 27 was found at 51. |
| Not traced | Read errors while reclaiming | 1 | 168 | The cluster was whole with one copy of two. |

The kinds that aim at D8, D11 and D16 didn't show them. None aims at D3, D9, D12 to D15, or D19.

## In today's code

| Find | Outcome |
| --- | --- |
| [A scrub forgot the entry that it had just lost](bugs/scrub-forgets-the-entry-that-it-has-just-lost.md) | Fixed |
| [Whole before mended records were copied](bugs/whole-before-mended-records-are-copied.md) | Fixed |
| [A later split past a newcomer's wrong snapshot](bugs/later-split-is-named-past-a-newcomers-wrong-snapshot.md) | Fixed |
| [A repeat expires by its first arrival](bugs/repeat-expires-by-its-first-arrival.md) | Open, and the checker allows it |
| [A newcomer hides an earlier split](bugs/unlisted-newcomer-hides-an-earlier-split.md) | Open. The checker asks again without that replica, or passes if both answers blame it. |
| Read errors [ended a log](bugs/passing-read-errors-end-a-log-that-is-sent-again.md), [let a hand-off drop a room](bugs/hand-off-drops-copies-that-meet-read-errors.md), and [hid a copy from recovery](bugs/recovery-passes-over-an-unreadable-copy.md) | Fixed |

## The runs

Both had the usual limit of two minutes for a schedule, on a busy machine, and none met it.

| Run | Code | Result |
| --- | --- | --- |
| 273 schedules of each of the eleven families, `-first 45000001` | 7a4a21be, with the newcomer's fix | 3 of 3,003 failed |
| 3,000 with `-only-again`, `-first 46000001` | e0f94cf6 | None failed. Of 6,000 answers, 2,919 were the same, 4 of them only by the allowance for a newcomer. The rest were first refused. |

The three were 745000011, 745000041 and 1045000097. In each an idle recorder lost its spool's folder, which needs a seal, and
the simulation gave none since that recorder had no file. They pass with e0f94cf6. The others weren't run again.

## A second reading of the checkers

| Checker | What it let pass | Now |
| --- | --- | --- |
| `killsOf` in faultcheck | From the first recorder that was left dead, any refusal of a closed room as gone on, also in the last reading | Kills are logged, and every spool is sent before the last reading. A kill excuses only the time between. |
| `administer` | A refusal for zones, if any zone had one active node | Only if that very edit leaves under three zones or copies |
| `checkSeals` | A refusal for sealed logs that had all got past the suspect | That is needless. One with no suspect still passes. |
| `writeOffTornSpools` | It sealed every dead recorder of a server that ever had a torn spool. It also asked before the nodes list one, which failed sound schedules. | It waits 11 s, and seals only recorders whose own spools were torn or lost, or had just been sent by such a one. |
| `checkSilence` in truth | Any refusal that names only pauses. For a split it demands one only for a misapplied event after its own replica's pause. | It demands one for a culprit of any kind, and for any replica's pause that gained a parent of its event. One that names only pauses past the culprit is needless. |
| Read errors on every copy | `chain`, and `ErrInGap` for a repeat, until the cluster was whole | `chain` for 5 s after the errors, and no `ErrInGap`. That took [a fix](bugs/passing-read-errors-end-a-log-that-is-sent-again.md). |
| The audit, once zones were given up | Any record in one zone until the cluster was whole, also with two copies | Only records that were in flight between that drain and every node's having its undoing |
