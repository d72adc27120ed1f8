# A room that opened slowly was never swept

**Found by** a model tester of stalls (A21).

**How it showed.** Visit followed visit, and none examined an event.

**Cause.** A visit's 4 s began before the room was opened.

**Fix.** They begin after it, and from the second visit on last at least as long as it took.

**Test.** `TestARoomThatOpensSlowlyIsSwept`

**Cost.** Longer visits.

**Not done.** The script still shows. Its 14,000 loads take a minute to open on a loaded machine, and the first listing hadn't ended four minutes later: `healer.seenToLast` reads back for each sighting. Putting that search last only moved the time to `mayHaveMoved`, so it was undone.
