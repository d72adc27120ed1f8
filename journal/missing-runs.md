# No answer that a missing run could change

A lease, a guess at a kill and a seal each turned a refusal into an answer, and each gave wrong ones. Now `agree` is refused for any place where a run is suspected, and a split for those in its own past. [The manual](../docs/capture.md#runs-that-no-node-knows) has the places.

## What is left

A split stands beside [a newcomer that has left no trace](bugs/unlisted-newcomer-hides-an-earlier-split.md).

Silence has no ranks. That a listed member had no run is a fact of the room, which its head tells.

## Costs

Each was run once, side by side on a busy machine, so they can't resolve one point.

`bench fleet --seed 4417 --rooms 150 --rate 300 --servers 20 --keys 4 --pages 80 --healthy 80 --duration 70s --sick 2`

| | At eaa506e6 | With these rules |
| --- | --- | --- |
| Wrong answers and leads | 0 of 320 | 0 of 320 |
| Pages right, in rooms that no sick server holds | 104 of 106 | 102 of 104 |
| Healthy rooms that agree, likewise | 61 of 61 | 33 of 61 |
| Pages right, in rooms that a sick server holds | 26 of 54 | 25 of 56 |

`bench week --seed 4418 --names pod --days 4 --boards 16 --hour 100ms`

```
at eaa506e6:
  pages                                  111: 111 right, 0 wrong, 0 refused with all records saved, 0 refused with records lost
with these rules:
  pages                                  111: 111 right, 0 wrong, 0 refused with all records saved, 0 refused with records lost
```

A second round, with `--seed 5521` and the same flags, also tried refusing a split at every pause whose log lacks its ancestors. These are the rooms that no sick server holds, in one run each.

| | At eaa506e6 | With these rules | With every pause |
| --- | --- | --- | --- |
| Pages right | 109 of 109 | 102 of 102 | 79 of 98 |
| Healthy rooms that agree | 58 of 58 | 29 of 51 | 30 of 52 |

So that was not taken. `bench week --seed 5522` had 108 of 109 pages right at eaa506e6, and 109 with these rules. Deleting the guess at a kill was tried again, and again failed the week's 99%.

### With no ranks, and no guess at a kill

`bench fleet` as above with `--pages 160`, in the rooms that no sick server holds, on a very busy machine. Skips under 10 s aren't counted. No answer was wrong.

| Pages right | At 11e9f129 | With the further traces | With every pause |
| --- | --- | --- | --- |
| Seeds 6103 to 6105 | 530 of 542 | 549 of 560 | |
| Seed 6103, with no hashes, in rooms that follow the guide | 74 of 77 | | 37 of 76 |

With the guess at a kill deleted too, and the later fixes, those three seeds had 523 of 538 right: 0.6 points fewer, which so few pages can't resolve.

`bench week --names pod`, seeds 6101 and 6102, has 1,507 pages. None was wrong.

| | Right | Change |
| --- | --- | --- |
| At 11e9f129 | 1,491 | |
| With no guess at a kill | 1,455 | 2.4 points fewer, where one was allowed |
| The same, with records that bear their simulated hours, which [a bug](bugs/one-clock-step-convicts-a-late-parent-on-a-page.md) took for age | 1,485 | 0.4 points fewer |

The guess was deleted all the same, since a wrong answer outranks a refusal. An hour of the week lasts 200 ms, so a hole of two days passed for one under 10 s, and `TestWeek` demanded an answer that only the guess gave. Its records now bear their hours. Its gate of 99% is unchanged, and those two full weeks miss it, with 98.7% and 98.9%: nobody seals their killed pods.

### With every pause

In the end every pause refuses, and no step of a clock ages a hole. Each was run once, on a very busy machine.

`bench fleet` as above with `--pages 160 --seed 7103`, in the rooms that follow the guide and that no sick server holds:

| Pages right | Before | With every pause | And before joiners, as kept |
| --- | --- | --- | --- |
| With two hashes | 84 of 85 | 78 of 78 | 84 of 84 |
| With none | 84 of 85 | 56 of 78 | 50 of 84 |

`bench week --names pod --seed 7101` asks only with two hashes, which no pause refuses. Of its 728 pages 710 were right before, and 694 with the rule on clocks. None was wrong. Those refused with all records saved went from 9 to 20: their holes last for simulated hours, but for about a second by the nodes' clocks.
