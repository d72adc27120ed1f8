# A swept room forgets its first skips

**Found by.** A model tester of the verdicts.

**How it showed.** Once a replica had over 4,096 holes of one origin, the swept room named a skip 3,790 events after the first.

**Cause.** The pass kept a fixed number of mentions, and dropped the oldest whether or not their holes were open.

**Fix.** It forgets only mentions of holes that were filled.

**Test.** `TestASweeperKeepsItsFirstSkipsHoweverManyFollow` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** The pass's state grows with holes that are never filled.
