# Marks clear two payloads that were never tried

**Found by.** The model that fixed the verdicts, in generated rooms.

**How it showed.** A sweeper's wrong reducer had lost a whole state. A query with the right reducer then agreed over a healed `content` split.

**Cause.** The stretch ended equal and its replays were unknown, so the marks held it as clear.

**Fix.** Such a stretch is kept as a suspect, and its replays go into the exam.

**Test.** `TestMarksDontClearPayloadsThatTheirReducerCouldNotTry` in `internal/debug/verdict`. The test fails without the fix.

**Cost.** None measured.
