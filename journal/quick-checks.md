# A quick check, and a proof that no answer changed

Of the last 84 bugs, 39 came from fixes. The full checks took 18 minutes on 32 cores, so few changes got them, and the harness that should show a changed answer saw little.

## What a commit can afford

The 2,301 Go tests take 70 core-minutes. Those under 5 s each, about nine in ten, take about a fifth of that.

| Way | Why not |
| --- | --- |
| Skip the slow tests by `testing.Short` | One line is right for one machine. On four cores it has to be far lower than on 32, and hundreds of tests would need the mark. |
| Only the changed packages' own tests | A change to `judge` is tested in `truth`, `verdict` and `node`. |
| A budget, filled by measured costs | Chosen. It takes every package that imports the change, the pinned rooms first and then the cheapest. A test with no measured cost counts as cheap, so new ones always run. |

On eight busy cores, a change that nearly all packages import ran 1,939 tests of 2,139 in 164 s, and the whole check took 260 s with cold builds. The race detector is left to the full checks, where the same pool now starts its longest tests first.

## Same answers

The old harness asked generated rooms on a source with no roll of recorders. Only 9 of the gate's 44 premises ever refused in it, and it reached no page's search or reader.

The plan was to give it more rooms, and saved heads and roll calls. But the tests already hold those cases, each made for the premise that it needs. So a build tag has the debugger write down every answer that it gives in any test, and two commits are compared by those sets.

| | Old | New |
| --- | --- | --- |
| Answers compared | 2,639 | 6,896, from 691 tests |
| Premises that refuse | 9 of 44 | 41 |
| Premises whose loss shows | At most 9 | 39 |
| Differences between two runs of one commit | 27 rooms, in marks and costs | None |
| Core-minutes | 1.3 a side | About 14 a side |

An answer counts as changed only if the old commit gives it in four runs of four and the new one in none, since some tests of clusters depend on the order of goroutines. So a change that shows only in such an answer is missed. A test that was renamed reads as a difference.

**Five premises had no case.** `idWasSpent` was tested only from Node. `matchedInTruth` and `noLateLogGaveTheHole` are never the first to refuse. Without `onlyOwnHashesDiffer` or `snapshotsHadTheirCuts`, their one test each gets the same answers. [Each has a room now](one-owner-for-each-fact.md#the-premises).
