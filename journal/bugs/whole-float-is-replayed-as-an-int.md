# A whole float was replayed as an int

**Found by** a model tester of the clients (P10).

**How it showed.** A Python reducer kept the label `f"{total} kg"`. One replica's sum passed through `1.0`, which is stored as `1`. Its replay printed `3 kg`, and it was blamed in a room whose replicas were equal.

**Cause.** Nothing noted that a whole number had been written as a float.

**Fix.** `record` lists those in the record's [mark of floats](../numbers-that-records-mark.md), and `cat` prints them as they were. A replay that doesn't give its record is made again with them. The canonical form goes first, since a writer may print as floats what its reducer decodes as integers. On values that no replica had, the same places are tried as floats, and another outcome makes the replay unknown.

Whole states were first always given their floats, which crashed a reducer that takes an index (X4, found by a model tester of this fix). Now their replay is only unknown where the record's own floats change it. A snapshot's floats aren't tried for later events.

**Cost.** A line with a whole float among its inputs is parsed again, and its record has a mark of a few bytes. A float from 1e21 on is still sent as a whole number. The Go recorder looks only for negative zeros, since Go prints no `1.0`. Records that an earlier release stored have no mark.

**Tests.** `TestAReplayGetsAWholeFloatAsItWasWritten` and `TestAReducerOfWholeNumbersIsGivenThem` in `internal/cli`.
