# The time before a hole refused a healthy room

**Found by** a model tester of [the change that brought it](old-hole-agrees-after-a-move-or-on-a-page.md), in one of about 1,400 generated healthy rooms.

**How it showed.** A replica got a parent 0.4 s late, and meanwhile resynced twice from a peer that had joined from it a minute before. The room was `undecided` for good.

**Cause.** The hole was timed along any lineage that went through the beginning of its life. The peer's had left that life before the hole, so all its healthy time was added up.

**Fix.** Such a lineage isn't timed for that hole. If it opens one of its own, that is timed as before. This costs nothing.

**Test.** `TestAHoleIsNotTimedAlongALineageThatLeftBeforeIt` in `internal/debug/verdict`.
