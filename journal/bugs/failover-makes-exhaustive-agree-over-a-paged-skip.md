# After a seal and a failover, `--exhaustive` agrees over a real skip

Status: fixed

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** A real skip in an idle room was posted. Once its replica was sealed and had failed over, `--exhaustive` and an export with `--until` agreed.

**Cause.** A fix excused a young hole at such a seal, unless the sweeper's marks said that it had lasted. Those two don't have the marks.

**Fix.** [That fix](failover-after-a-seal-names-a-parent-in-flight.md) was undone, so its bug is open again.

**Test.** The find's script passes. `TestAnOldSkipStaysOneAfterASealAndAFailover` in `internal/debug/verdict`.

**Cost.** None known.
