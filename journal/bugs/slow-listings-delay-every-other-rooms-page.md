# Rooms with slow listings delay the pages of all other rooms

Status: fixed

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** With a reducer of 10 ms, 160 live rooms had each lost an event on a busy key. Other rooms' splits were posted about 48 s late.

**Cause.** [A fix](one-slow-answer-delays-the-next-page-tenfold.md) cut the rest after a listing to 10 s, and that rest was the only limit on such rooms' share of the workers.

**Fix.** The rest is ten times the last listing again. Only where the pass has found something new does the quicker of the last two count, so one stall holds up no split.

**Test.** `TestARoomWhoseListingsAreAllSlowRestsBetweenThem` in `internal/debug/verdict`. Both finds' scripts pass.

**Cost.** A room whose listings are all slow is [listed late](some-splits-are-listed-late.md), as before.

**What failed on the way.** With the quicker of two for every room, each slow room was listed twice in a row at first, and the script still showed.
