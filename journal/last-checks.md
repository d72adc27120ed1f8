# The closing checks of v0.7

The product's last change is 600727e0. Since 68d28ed3 it has three small ones, all in replays: a1c6c4c4, 5ca31244 and that one.

| Check | Code | Result |
| --- | --- | --- |
| All nine schedules of `tools/faultcheck`, unchanged, once each on four cores of their own | 68d28ed3 | All passed. `registry` had [failed shortly before](independent-check.md#after-the-fixes-for-stalls-and-unnamed-replicas), with no fix in between. |
| A cluster of b9afdfe7 goes to this release a node at a time under load, back, and forward for good | The last | Passed: 786,156 events acknowledged, 2,723 answers, one needless refusal |
| The README's commands, from a git URL and from the archive | 0d0c8e07 | They worked. The archive's dead links were then mended. |
| A model tester's record, held to each promise | The last | **Failed,** as below |
| The testers' 550 scripts | 68d28ed3 | 527 pass, 17 show, and 6 couldn't run |
| [The long day](the-long-day.md), in turn with b9afdfe7 | 68d28ed3 | See there |

## The tester's record

It ran beside CI, with 178 faults. No acknowledged record was missing of 1.7 million that were read back, and no split got an `agree`. But its checker caught only six of ten forgeries in this run, and the four that it missed were of records that are lost or changed. It had caught all on 0d0c8e07. Why isn't known, so this run's reading back proves less.

| Objection | Cases |
| --- | --- |
| Needless refusals | 172 of 2,347 questions. Five of the six that were printed were for a silent `record`, most likely a killed one, which [now needs a seal](bugs/killed-record-is-excused-over-its-unread-pipe.md) if its writer gives no positions. |
| `diff` shows a parent that is only late | 2 of 183. The first script for that passes. |
| `--live` names a later split than the earliest | 1 of 542. The replica with the earlier one was paused, and the report says that it is left out. |
| `show` calls an event `inherited` | 1 of 166 |

The last three weren't traced, and have no test. It doesn't check P6, P17, P25, P26, P33, P36, P37, P129, leaping clocks or the registry.

## The scripts that still show

| Scripts | Why |
| --- | --- |
| D51, L50, O3, T9, T17, V21, V34, Y9, Z12 | [Known issues](../docs/known-issues.md) |
| A21, D14 | Known issues again: they had been fixed, and show on shared cores |
| U21, U25, V18, V20, V30 | [Limits](../docs/limits.md), where two pasts leave the same records |
| N24 | It ran out of time on busy cores, and passed on quieter ones. |

Z4, Z8, Z9, A32 and A34 [end before their check](scripts-left-out.md). N19 couldn't fill its disk, and had passed on e0e3f7ef.
