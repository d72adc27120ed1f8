# A swept room agrees over a skip in a log that began late

Status: fixed

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** A log with no opening restore skipped an event. Only the other's first life held that, and a restore with no `from` had ended it. The unswept room named the skip, and the swept one agreed.

**Cause.** A lane that has ended waits while another has an undecided hole among its events. That looked only at each origin's first hole, and a late log's first is of events that no log holds. So the lane was judged and dropped before the skip was decided.

**Fix.** It looks at all the holes.

**Test.** `TestPinnedLateCaptures` in `internal/lab/truth`: `a_bug_that_comes_back_after_restores/3030`, and `a_fleet_that_deploys/216`, which was refused for the same reason.

**Cost.** Such a lane stays until the hole is decided.

**What failed on the way.** Nothing.
