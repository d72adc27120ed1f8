# A whole state's split gets `agree` after a sweep with a wrong reducer

Status: open

**Found by.** A long run of the project's own campaign, in 1 of 9,299 rooms.

**How it showed.** `a_fault_in_a_whole_board` with seed 20085 agrees once a sweeper with a wrong reducer has passed it. That seed passes on 34e9928.

**Cause.** Not traced, and no fix has been tried. One of the verdict's fixes probably brought it.

**Test.** `TestOpenBugAWrongReducersSweepHidesNoSplitOfAWholeState` in `internal/lab/truth`.
