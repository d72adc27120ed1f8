# Acknowledgements that nobody read kept every closed log

**Found by** a model tester of the clients (P6).

**How it showed.** While its output was an unread pipe, `record` grew by 2.8 KB for each log that it closed.

**Cause.** What waited to be printed was kept by run, with no bound, and kept the run alive. Keeping it by name would merge two runs' acknowledgements, and still grow with the names. Waiting for the reader would deadlock a host that writes all its lines first.

**Fix.** Once more wait than 4,096 and twice the open logs, they go as text to a file with no name under `$TMPDIR`, and are printed first. If that fails, the text stays in memory.

**Cost.** About 50 bytes of that file for each closed log, until they are read.

**Test.** `TestUnreadAcknowledgementsKeepFewRunsAlive` in `internal/send/feed`. A real `record` that closed 60,000 logs with its output unread grew by 3 MB over the last 15,000, and then printed all their acknowledgements.
