# `status` calls a node between two levels ready for the upgrade

**Fixed.** Found when the rolling upgrade was first tested with 98968dba on a map of level 0.

**How it shows.** With two nodes on this release and one on 98968dba, `status` says that every node is ready for `admin upgrade`, which then refuses.

**Cause.** It counted the nodes above the map's level, but the upgrade goes to the program's own.

**Fix.** It counts those that know the program's level.

**Test.** `TestRollingUpgrade` in `internal/lab/upgrade`, which hung there before the fix.
