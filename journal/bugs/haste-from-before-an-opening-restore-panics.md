# A long pass panicked as it began to make haste

**Found by** a long run of `TestEveryPaceGivesOneAnswer`, in one of 12,234 rooms.

**How it showed.** A nil pointer in `hasteFrom`, at a pace of one event.

**Cause.** A lane's frontier is the place before its first waiting step. If that step is a log's opening restore, the place lies in no life. Haste from a mark allowed for that, and haste that a long pass decides on didn't.

**Fix.** Both ask `isOnRecord`.

**Test.** `TestALongPassMakesNoHasteFromBeforeAnOpeningRestore` in `internal/lab/truth`, which panics without it.

**Cost.** None.
