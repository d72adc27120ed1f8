# A stretch that outlasts retention is swept again at each expiry

Status: open

**Found by.** Generated rooms of 661 events a second, which kept their last 2,000 events, and were swept after each expiry.

**How it showed.** The sweeper started again from the edge of retention in 6 rooms of 10, at 4 to 12 of their 12 expiries. Without [redaction](../privacy.md) it did so in 4, but in 7 the queries at times couldn't use its marks, since only its memory had the expired records. No wrong answer was seen. What only the marks knew is lost, so a lasting difference may leave the list.

**Cause.** A key that always has writes in flight never comes to a match. The pass thins its stretch, but some steps still wait until their records expire:

- Thinning stops at an event with several keys. One room had 1,545 of 2,003 steps waiting.
- It stalled in two healthy rooms with no such events. By reading, a repeat or a check makes `hidesMatch` refuse every later cut.
- A faulty step is spared, and needs its record.

The next pass begins at the edge. Its first steps mostly aren't thinned, so the next expiry takes them too.

**Fix.** Only for a stretch that is thinned and sound, which [keeps its marks](../privacy.md#against-real-states). The rest needs thinning across keys and past faults.

**Tried since.** To let a repeat or a check that changes nothing pass for no fault changed none of the test's four rooms. In the room with repeats that was traced, no such step was odd: applied ones were. Those are spared, so they count as faults at each later thinning, and `hidesMatch` then refused 58 cuts. It would take a way to give the judge such a match without its steps.

**Test.** `TestOpenBugAStretchThatOutlastsRetentionIsSweptAgainAndAgain` in `internal/lab/truth`.
