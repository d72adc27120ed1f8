# A parent that comes late, shortly before a close, is posted as skipped

Status: fixed

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** In a healthy room a parent came 3 s late behind 62 events, and the logs closed. A skip was posted, and stayed listed.

**Cause.** A visit leaves a few new records unread while many steps wait. Since [a fix](skip-among-many-rooms-is-listed-late.md) such a visit could list, against a newer head in which the log was closed, and each listing put the reading off again.

**Fix.** A log counts as ended only once the pass has read all of it, and no record is left unread while a hole is awaited.

**Test.** `TestAParentThatComesBehindManyEventsIsNotListedAtAClose` in `internal/debug/verdict`.

**Cost.** For up to 10 s after a hole appears, each visit matches all that waits.
