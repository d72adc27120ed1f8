# Rooms with slow listings delay the pages of all other rooms

Status: fixed

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** With a reducer of 10 ms, 160 live rooms had each lost an event on a busy key. Other rooms' splits were posted about 48 s late.

**Cause.** [A fix](one-slow-answer-delays-the-next-page-tenfold.md) cut the rest after a listing to 10 s, and that rest was the only limit on such rooms' share of the workers.

**Fix.** The rest is ten times the quicker of a room's last two listings, so one stall doesn't count and lasting slowness does.

**Test.** `TestARoomWhoseListingsAreAllSlowRestsBetweenThem` in `internal/debug/verdict`. Both finds' scripts pass.

**Cost.** A room whose listings are all slow is [listed late](some-splits-are-listed-late.md), as before.
