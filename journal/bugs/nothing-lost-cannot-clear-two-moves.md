# `--nothing-lost` couldn't clear two moves

**Found by** a model tester of the fixes, on real processes.

**How it showed.** After two moves of all folders, healthy rooms stayed refused.

**Cause.** The flag cleared only the last.

**Fix.** Given a second time, it clears the earlier ones too.

**Test.** `TestAnAdminsWordOnAMoveClearsNoEarlierRestore`.

**Cost.** The command was no longer safe to repeat, so [`--ever` took its place](repeated-nothing-lost-clears-an-earlier-loss.md).
