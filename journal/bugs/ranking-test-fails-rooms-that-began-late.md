# A skip goes unnamed where all logs lack some origin's first event

Status: open

**Found by.** A long run of the project's own test, and a second reading of the change that silenced it.

**How it showed.** `TestRankingWithNoOrderlyReplica -rooms 500` failed 6 of 10,000 rooms on 34e9928. It now fails 53: 23 name a later skip than the earliest, 15 agree despite a skip, 14 are refused as `earlier`, and one names no lasting split.

**Cause.** In all of them the replicas skip one event alike, which is an ancestor of a log's first event or an origin's first. No log holds it, so the logs pass for ones that began in a running room, and another skipped event may then pass for one from before capture. The fix for [a late log that was blamed](late-log-whose-first-event-has-no-parent-is-blamed.md) widened that rule, and probably accounts for the other 47.

**Fix.** None yet. That fix stays, since it ends a false culprit in plain use, and this takes an event that every replica lost. The contract forbids `skipped` for what precedes a late log, but no twin rooms have been shown for these, and in seed 3182 the skip lies 30 records into its log. `pass/holes.go` asks only an event's direct parents whether it follows the log's start.

**Test.** `TestOpenBugASkipIsNamedThoughAllLogsLackAFirstEvent` in `internal/lab/truth`.

**What failed on the way.** Telling the judge of real states that such logs are late wasn't enough: it still knew the skips as faults. Leaving those rooms out of the test, 128 of 10,000, hid the rise, and was undone.
