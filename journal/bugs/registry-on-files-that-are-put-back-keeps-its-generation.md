# A registry on files that were put back kept its generation (open in part)

**Found by** the model that fixed [a wider bug](failover-keeps-the-registrys-generation.md) (the rest of B32).

**How it showed.** PostgreSQL started on a volume's snapshot. Later rows were gone, and nothing told the recorders. If a row's server was silent and no node had its run, its room could get `agree`.

**Cause.** To the database such a start is a recovery from a crash, which kept the generation.

**Fix.** The table that holds the generation is unlogged, so the database itself empties it in every recovery: after a crash, on a snapshot or a backup, and at a promotion. The next call begins a new one. This replaced the timeline in the generation's name. A table that is still logged gives no answer, and is changed by the first recorder that owns it.

| Also weighed | Why not |
| --- | --- |
| The server's start time in the generation | It catches every copy, but each clean restart would need a seal. |
| Each recorder remembers how far the database had got | It costs no crash anything, but knows nothing once all servers have restarted, as they do in a long outage. |

**Tests.** `TestFilesThatArePutBackBeginANewGeneration`, which failed without the fix. `TestRowsOutlastAPauseAndACrash` had demanded that a crash keeps the generation. No client can tell that from the snapshot, so it now demands this of a clean restart, and the opposite of a crash.

**Cost.** A crash of the database now costs what a failover does: rooms that need the roll are refused until the old generation is sealed. The role needs `INSERT` on one more table.

**Open.** A copy of a database that was shut down starts with no recovery. `TestOpenBugSoDoThoseOfADatabaseThatWasStopped` is expected to fail. The manual keeps its step for that, and for a `TRUNCATE` beside a recorder of v0.6.
