# A registry that is restored from a dump can keep its generation (open in part)

**Found by** a model tester of the registry.

**How it shows.** Restore a plain `pg_dump` on a fresh server, and use that. Dump it in turn. Let a server load a room while the nodes are out of reach, go wrong and fall silent. Lose the database, restore the second dump on a fresh server, and restart the other servers. The room gets `agree`, with no note.

**Cause.** A logical restore is no recovery, and a dump has the rows of unlogged tables. Only the number of `splitpoint_runs` is left to differ, and fresh servers hand numbers out in one order. So a first restore is noticed only by luck.

**Fixed in part.** A recorder that outlasts the restore [renews the generation](failover-to-a-still-logged-standby-keeps-the-generation.md). The tester's script restarts none, and now passes.

**Not tried yet.** The server's `system_identifier` could be part of the generation. But v0.6 must name a generation alike during an upgrade, so it could be added only to those that a newer recorder began. Meanwhile the manual names dumps among the cases for its step.

**Test.** `TestOpenBugEachRestoreOfADumpBeginsANewGeneration` is expected to fail.
