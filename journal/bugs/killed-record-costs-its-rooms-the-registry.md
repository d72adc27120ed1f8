# A killed `record` cost its rooms the registry

**Found by** the independent check's schedule `registry` (B37).

**How it showed.** A registered `record` that gave its own positions was killed. The next one on its spool gave all the lines again, went further and closed the logs. While any other recorder was silent, the room was refused as `unflushed`.

**Cause.** The first run never closes. `view.holdersAmong` took it for one that a silent recorder may hold, from an earlier session or out of a spool.

**Fix.** A dead recorder stays on the roll until its spool is sent, so the roll rules out the second. For the first, from level 4 the roll says whether a recorder is in its first session. If all the silent ones are, a run of another session is none of theirs.

**What is open.** The room is still refused if the run's opening came out of the spool, and so names no session, or if a silent recorder has changed sessions. `TestOpenBugAKilledRunIsHeldByNoSilentServerThatHasChangedSessions` shows the second, and is expected to fail. The first is by reading: one try at it agreed.

**Test.** `TestARunThatItsHeirHasOvertakenIsHeldByNoSilentServer`.
