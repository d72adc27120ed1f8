# A reducer that changes and keeps its name inherits the marks

**Open.** It is what [the fix for reducers of another name](marks-of-a-stand-in-reducer-hide-a-split.md) leaves.

**How it shows.** The code behind a command changes. Records that the old code had cleared, and that ended equal, aren't replayed under the new. So `bisect` can agree where `--exhaustive` names a healed split that no two hashes witness. Nor does any other reducer replay what one with the name of the records' build has cleared.

**Cause.** Nothing but its name, and the exam, tells one reducer from another. A command doesn't say which code it runs.

**What was weighed.** A sample of the clearing replays in the exam would catch only gross changes. To replay under the same name too would cost every page what an unswept room does: 561 ms in place of 10 for 400,000 events.

**What to do.** Give each build's reducer with `--build-cmd`, or ask with `--exhaustive`.

**Test.** `TestOpenBugAReducerThatKeepsItsNameReplaysWhatItsFormerSelfCleared`, expected to fail.

**Weighed since, and not built.** A fingerprint of the code in the marks: of the program for a Go reducer, and of the files that a command names. It misses a change in a module that the script imports, which is the usual one. And a program changes with every deploy, so each page would then replay all that was swept before it, for a whole retention.

**Built, and not kept.** [A patch](../../experiments/replay-before-agree) replays under the same name too, but only before `agree`, so pages stay as fast. The test passes with it. Three runs each, in memory with a Go reducer, on a busy machine, with every event reordered:

| Events | `agree` now | With the patch |
| --- | --- | --- |
| 10,000 | 6 to 8 ms | 29 to 45 ms |
| 200,000 | 23 to 27 ms | 398 to 563 ms |

That is 2 µs for each retained event, so by extrapolation two minutes for a week at 100 events a second. It falls on every room whose reducer isn't its build's own, whether or not the code has changed. And a question that names a split could still miss an earlier, healed one.

Nothing cheaper can be exact while a reducer is a black box: any call that isn't made again may be the one that has changed. It takes a reducer that says which code it runs, which is what a build's name and `--build-cmd` do.
