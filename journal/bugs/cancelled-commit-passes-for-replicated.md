# A cancelled commit passed for replicated

**Found by** a model tester of outside assumptions (Z10).

**How it showed.** The synchronous standby was gone, and someone cleared the hanging sessions with `pg_cancel_backend`. A load was let through, the standby was promoted, and the room agreed over a split.

**Cause.** A cancelled wait for the standby ends in a warning and a success. `database/sql` passes on only the success.

**Fix.** Beside a synchronous standby, each call then asks `pg_stat_replication` until enough standbys have flushed what the server had. `remote_write` is no longer kept as stricter than `on`.

The warning itself needs no privilege, but only a driver's own settings show it, and the package is given a pool. A second commit proves nothing, since it can be cancelled too.

**Cost.** At least one more round trip a call beside such a standby, and the role needs `pg_read_all_stats`. Without it the registry counts as down, and the warning names the grant.

**Tests.** `TestACommitWhoseWaitIsCancelledDoesntCount` and `TestARoleThatCantSeeTheStandbyIsToldWhatItNeeds` in `registry/postgres`.
