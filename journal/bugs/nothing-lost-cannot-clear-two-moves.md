# `--nothing-lost` couldn't clear two moves

**Found by** a model tester of the fixes, on real processes.

**How it showed.** After two moves of all folders, healthy rooms stayed refused.

**Cause.** The flag cleared only the last.

**Fix.** Given a second time, it clears the earlier ones too.

**Test.** `TestAnAdminsWordOnAMoveClearsNoEarlierRestore`.

**Cost.** The command is no longer safe to repeat without thought.
