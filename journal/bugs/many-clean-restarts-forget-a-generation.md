# Many clean restarts of the database forgot a dead server's generation

**Found by** a model tester of the registry.

**How it showed.** After 18 clean restarts beside a dead server that nobody had sealed, unrelated rooms were refused.

**Cause.** A life named only the last 16 that it continues, and a node heeded 32. Nobody could then read for the generation that the dead server had named.

**Fix.** A life names up to 1,000, and a node heeds 1,024. That is still a bound, which a daily restart meets once a dead server has gone unsealed for nearly three years. A seal ends the refusal, as before.

**Cost.** Each answer of the registry has 8 bytes more for each such life.

**Tests.** `TestManyCleanRestartsContinueTheFirstLife` on PostgreSQL, and `TestADeadServerBearsOnNoOtherRoomAfterManyCleanRestarts` for the nodes.
