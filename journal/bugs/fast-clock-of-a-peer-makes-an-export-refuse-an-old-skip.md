# A peer's fast clock makes an export refuse an old skip

Status: fixed

**Found by.** A model tester of the fixes to the roll call and to seals.

**How it showed.** With one replica's times an hour ahead, each `bisect` waited 10 s before it named another's skip, and an export refused for good.

**Cause.** [A fix](slow-clock-gets-no-wait-for-a-late-parent.md) let the other side's record keep a hole young, also from the future.

**Fix.** A record more than 10 seconds in the future doesn't count.

**Test.** `TestAnExportThatEndsInAYoungHoleNamesNoSkip` in `internal/debug/verdict` fails without the fix. The find's script passes.

**Cost.** For the 20 seconds in which that record's time passes, the hole counts as young.
