# A `--since` by position reads every old pause

**Found by** [the long day](../the-long-day.md), whose questions with `--since` and `--until` ran out of time in old rooms.

**How it showed.** On a kept export of the busiest room, such a question took 15 s to refuse a gap.

**Cause.** The search for a lead asks narrower questions, from a position. For each pause between two runs of another log, however old, it read three records to learn whether the range had begun by then. Each lay in a block of its own, and that was repeated for each range that was tried. A `--since REPLICA:POS` of the user's did the same.

**Fix.** The head already dates the next run's opening by the nodes' clocks. A pause before a run that opened before the range is passed over unread.

The search also tried eight shorter ends, with a pass for each, for a range that was refused at its very start. It now tries none.

**Test.** `TestASinceByPositionReadsNoOldPause` and `TestALeadSeeksNoEndForARangeWhoseStartIsRefused` in `internal/debug/verdict`, which failed without their fixes. The export now takes 0.9 s.

**Cost and what is left.** None. A lead still takes a pass or more for each range that it tries. In exports of old rooms that no sweeper had covered, a refusal took 3 to 33 s, as [any unswept room](an-unswept-room-takes-a-full-scan.md) with many moves does.
