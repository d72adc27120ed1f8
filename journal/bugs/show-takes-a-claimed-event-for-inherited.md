# `show` says that a replica has from a snapshot what its cut only claims

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** After a restore with no `except`, a replica that applied an event late, or never, was said to have it from a snapshot.

**Cause.** It went by the cuts alone.

**Fix.** Where a log has an event by a restore alone, `show` asks whether that lineage has a record of it, and otherwise reads on in the log.

**Test.** `TestShowFindsALateParentThatARestartClaims` in `internal/cli` fails without the fix.

**Cost.** `show` then reads the room's restores, as `state` does, and the rest of a log that claims a real skip.
