# One room in which a Go reducer overflows its stack kills every sweeper in turn

**Found by.** A model tester of the documented limits.

**How it showed.** A Go reducer overflowed its stack in one room, and three sweepers died in turn.

**Cause.** The reducer ran in the sweeper's process, and Go can't catch an overflow or an exit.

**Fix.** A sweeper runs a team's Go reducer in copies of its own program (`process.Serve`), so such a room fails like one whose command crashes, and no sweeper dies. That also ends a loop, which couldn't be interrupted.

**Test.** `TestARoomThatEndsAGoReducerEndsNoSweeper` in `internal/cluster/launch`. It failed without the fix, and the find's script now passes.

**Cost.** Each replay of a sweeper with a Go reducer is a round trip through a pipe, with at most eight at once, and `--reducer-timeout` applies. The program's `main` runs again in each copy. The built-in `kv` and queries are as before.

**What failed on the way.** Leaving word on the nodes of the room being visited was the plan. It still costs a sweeper, blames every room that was under way at any kill, and has no safe way to try the room again.
