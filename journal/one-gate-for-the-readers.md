# One gate for what the readers miss

## The problem

`compare`, `rebuild`, `diff`, `state` and `verify` each worked out what was missing, and answered where `bisect` refused: beside shed rooms, silent servers, registered runs, seals and restores. Nine bugs came of that.

## The options

| Option | Result |
| --- | --- |
| Add each lacking rule to `inspect.ListAll` | Not built. It would be a second copy of package `silence`, and the next rule would again reach only one. |
| Run `bisect` first | Not built. It makes a pass, needs two replicas, and a split hides whether the rest is whole. |
| A verdict's measure and roll call, with an agreement that no pass has examined | Chosen: `verdict.Cover`. A rule that is added to `silence` reaches every reader. |

A state needs less than an agreement: its lineage, and that nothing came after it. So `state` and `rebuild` put only the log's end to the gate, and `rebuild` also a load with no source. Otherwise one crashed server would keep every room that it held from being mended. `diff` takes the whole range, so it exits 3 beside an old gap that a check follows, where it had said "no key differs".

## One wait for all rooms

A flush and a roll call for each room hurry every recorder each time. A muster for each of the 4,096 partitions would be 12,000 calls, and would promote every shed partition. So a muster can now ask for a vouch in all partitions at once. If all answer, no room needs more. Only those that miss it are asked again, and each in vain only once.

Four shared cores, `kv`, before and after. The first three rows are three alternating runs each, and the rest one run.

| `compare` | Before | After |
| --- | --- | --- |
| One room of 3,000,000 records, in a folder | 1.17 to 1.35 s | 1.54 to 1.65 s |
| 5,000 rooms of 120 records, in a folder | 0.70 to 0.74 s | 1.46 to 1.54 s |
| The same on three nodes | 3.0 to 3.3 s | 3.6 to 4.3 s |
| 1,100 rooms with a live recorder | 0.7 s | 1.1 s |
| With that one frozen a second before | not run | 6.5 s |
| With it frozen for over 10 s | over 100 s | 2.2 s |

`state`, `diff`, `rebuild` and `verify` of a small room on three nodes went from 17 to 20 ms to 19 to 24 ms. A rebuild of 1,000,000 events went from 2.1 or 2.2 s to 2.3 or 2.4 s. The slower healthy rooms weren't profiled. By reading, a small room's first and last blocks are now decoded for the lineages as well as for the replays, and each replay returns a larger result.

## A wrong guess

That a seal needs no rule of the readers' own. A seal with no date, as in an old export, is outside any `--since` for `silence`, and `bisect` refuses it by another rule. A generated room showed that, so the gate counts it as missing.
