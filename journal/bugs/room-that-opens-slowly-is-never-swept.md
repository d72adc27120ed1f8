# A room that opened slowly was never swept (open in part)

**Found by** a model tester of stalls (A21).

**How it showed.** Visit followed visit, and none examined an event.

**Cause.** A visit's 4 s began before the room was opened.

**Fix.** They begin after it, and from the second visit on last at least as long as it took.

**Test.** `TestARoomThatOpensSlowlyIsSwept`

**Cost.** Longer visits.

The script, with its 14,000 loads, went on showing until a block held 64 logs at most, which made each log's reads cheaper. It then passed in 21 s.

**Open.** Its script, A21, showed again in three runs of three, on e0e3f7ef and later: a room of 14,000 loads had no finished visit after 70 s. The cores were shared. On the same cores b9afdfe7 listed the split just within that time, in one run. So the first visit may have become slower. That wasn't traced.
