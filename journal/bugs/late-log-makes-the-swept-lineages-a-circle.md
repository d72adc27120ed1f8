# A stale guess about a snapshot's source overrides a true `from`

Status: fixed

**Found by.** A model tester of the core.

**How it showed.** A replica moved twice in an idle room, and the logs arrived out of order. The swept `bisect` listed the middle one as behind, and `--exhaustive` didn't.

**Cause.** Links were followed in the order of the logs. A stored guess closed a circle with two named sources, and the last of those was dropped. The guess was then worked out again, but the named source was not.

**Fix.** Named sources are followed first.

**Test.** `TestAStaleGuessOverridesNoNamedSource` in `internal/debug/verdict`.

**Cost.** None.

**What failed on the way.** Nothing.
