# The readers took a log's start for a difference

**Found by** a model fixer, which held `diff`, `state` and `replay` to the real states of a tester's generated rooms.

**How it showed,** all in healthy rooms:

- `diff` exited 1, and `state` left a key out, where a log with no opening restore had begun from a stored state that a peer listed.
- `diff` exited 1 for a late log that had begun with an event beyond the cut.
- `diff` spoke of a drift between equal whole states, if only one log had a check or a restore.
- `replay` gave the empty state's hash for a log that opened with a check.

**Cause.** The readers took such a log to have begun empty and with no unknown event, even where `bisect` refuses to.

**Fix.** A key that a log never gives isn't called absent if a peer has it from no event, or from one that may precede the log, unless the log's next records show the absence. A late log's difference is refused if it may hold an event beyond the cut. A whole state's running hashes aren't compared. `replay` begins from an opening check.

**Tests.** Those of `inspect/state_starts_test.go`, and `TestEqualWholeStatesHaveNotDriftedThoughOneLogHasNoCheck`, each seen to fail without its fix.

**Cost.** `state` also refuses where the peer's opening key came from a migration, which leaves the same records: 2 of 219 generated rooms.

**What no record shows.** `state` still takes a log for complete if no value in it and no peer's opening hints at an earlier start, as the limits say. `replay` still parts from `cat` at a first check that lists stored keys, and at an ignored redelivery from before the log, since a drift and a wrongly ignored event leave those records too.
