# Workers for the pass

## The problem

The pass is about to use more cores, and nothing said what its goroutines might write. It started them in four places. Three `Branch` functions forked shared state through closures, callers set the judge's fields after construction, and six maps of hints were written on the way to returning an error. One function of 120 lines held all the judge's rules. `pass`, `judge` and `lineage` had no tests of their own, and CI ran no debugger package under the race detector.

## What it is

`pass.New` fixes the options. All tasks go through `each`. A task's worker holds its incidents, suspects, replay count and exam calls, until `merge` takes them in the tasks' order. A wrong guess is an error that carries its hints. Workers still share the forest's cache, the numbering of origins and the reducer, which are safe for that.

| Was | Is |
| --- | --- |
| `&pass.Pass{Options: …}`, and fields set later | `pass.New(state, options)`; `Renew` for a sweeper's next visit |
| `p.Pace`, `p.Hints`, …; `p.Judge.Origins`, `Forest`, `Limit`, `Cleared` | The same names in `p.opt` |
| `p.Judge`, `p.Replayer`, `p.Judge.Entry` | `p.lead.judge`, `p.lead.replayer`, `p.entry`; in a task, its worker's |
| `p.Judge.Hasty = …` | `Options.Hasten`, `p.Hasty()` |
| `Options.Unsound`, `Options.Branch`, most of `equip` | `Options.Evidence` |
| `Replayer.Branch`; `Examiner.Branch` | `Fork` and `Count`; `Fork` and `Join`. Only `workers.go` calls them. |
| `sweptRoom.calls`, `branched` | `p.Replays()` |
| `marks.Exam`, `Examiner`, `Call` | The same in `replay` |
| `hint(&p.Hints.Late, dot, true)`, … | `errLate(dot)`, …, and `learn`, in `hints.go` |
| `screen.go` | `screen.go`, `pairs.go`, `hold.go` |
| `judge/split.go` | The types. The rest is in `rules.go`, `ends.go`, `faults.go` (rule 1), `content.go` (2), `shared.go` (4), `unlisted.go` and `aside.go`. |

The plan expected 150 lines fewer. There are 500 more: names and comments for what was inline, and the files' headers. A new pass for each attempt would have spared `Renew` and `Hasten`, but it forgets where the last wrong guess was, which can change the counts.

## What it found

- [A data race](bugs/lanes-race-on-ignored-events.md) between lanes that began in a running room.
- Keys were thinned in a map's order, so the stored exam varied. A transcript failed 28 runs of 30 until that was fixed.

## Nothing else changed

`experiments/same-answers/run.sh` writes every report, listing, replay count and stored mark of `lab/truth`'s rooms. This compares df4c026 with these commits alone on top of it.

| Rooms | Reports | Listings | Marks | Rooms that differ | In an answer |
| --- | --- | --- | --- | --- | --- |
| 2,010, mostly in short rounds | 19,863 | 16,096 | 116,714 | 34 | 0 |
| 134 with `-large 5000`, where the pass fans out | 1,319 | 1,076 | 895 | 0 | 0 |

**The wrong guess was that two runs of the old code give the same bytes.** Marks hold maps and sets in any order, so the comparison sorts those. It leaves out `Link.Unheld`, which is any of several events, and `bytes_read`. Beyond that, `trace` breaks ties in a map's order, `Cut.Holes` follows one, and origins are numbered as goroutines meet them. Stored mentions, `Loans` and some counts vary: one room gave 17 outputs in 30 runs of the old code. With the first two and the thinning sorted in both builds, on one thread, **all 34 rooms were equal**. `trace` and `Holes` are left as they were.

## Cost

`go test ./internal/lab/bench -run XXX -bench Sweep -benchtime 1x -cpu 8` sweeps 50,000 events of three replicas. These are medians and ranges of nine alternating runs, on an EPYC virtual machine that ran nothing else.

| Room | CPU µs an event, before | After | Allocations, before | After |
| --- | --- | --- | --- | --- |
| `faults` | 17.0 (14.5-19.3) | 16.1 (14.2-19.7) | 1,202,000 | 1,202,000 |
| `hot-key` | 37.4 (32.6-45.1) | 37.4 (31.0-45.6) | 4,318,000 | 4,318,000 |
| `many-splits` | 25.4 (24.9-27.5) | 27.2 (19.9-29.1) | 2,365,000 | 2,355,000 |
| `healthy`, in 5,000 visits | 25.5 (22.6-28.2) | 25.9 (19.6-29.1) | 1,577,000 | 1,569,000 |

A whole run took 1.013 times the CPU. In an earlier series of four, which gave the allocations, it took 1.001 times, with `many-splits` 7% up, `healthy` 11% up and the others 9% down. The noise would hide a few percent.

**The first version took 5% more CPU**, and `many-splits` 0.8% more allocations. It made its workers in a row, so their atomic counters probably shared a cache line. Each is now made on its own goroutine. And a list of incidents had moved to the heap when the judge's function was cut. The two were mended together.

The race step takes 5.3 CPU-minutes more, and its slowest new test about 80 s on a busy machine.
