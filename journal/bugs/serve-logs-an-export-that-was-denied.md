# `serve` logged an export that was denied

**Found by.** A model tester of access and of `serve`.

**How it showed.** A 403 was logged as `export`, and nothing ever as `denied`.

**Cause.** The line was written before the work.

**Fix.** It is written by the outcome. The nodes are told of each case that leaves, too.

**Test.** `TestTheAccessLogGoesByTheOutcome`. It failed without the fix, and the script now passes. The nodes' line has no test.

**Cost.** None.
