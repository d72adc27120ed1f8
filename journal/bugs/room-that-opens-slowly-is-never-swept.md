# A room that opened slowly was never swept

**Found by** a model tester of stalls (A21).

**How it showed.** Visit followed visit, and none examined an event.

**Cause.** A visit's 4 s began before the room was opened.

**Fix.** They begin after it, and from the second visit on last at least as long as it took.

**Test.** `TestARoomThatOpensSlowlyIsSwept`

**Cost.** Longer visits.

The script, with its 14,000 loads, went on showing until a block held 64 logs at most, which made each log's reads cheaper. It then passed in 21 s.
