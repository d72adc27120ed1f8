# Among many rooms, a skip on a live replica is listed up to 45 s late

Status: fixed

**Found by.** `tools/faultcheck/namespaces.sh`, with 60,000 rooms.

**How it showed.** A skip was listed 59 s after it was saved, of which 17 s were an outage. The promise is 30 s.

**Cause.** A skip took four visits: to see that steps wait, to note the hole, to ask the recorder after the 10 s of grace, and to read that far. Among many rooms those were 15 s apart, and a growing room was listed only every 10 s.

**Fix.** The first visit that sees a hole notes it, and says when it is due. The room is visited then, and each second until that is settled.

**Test.** `TestAmongManyRoomsOneIsVisitedWhenItsMissingEventIsDue` in `internal/debug/sweep`, and `TestAHoleInAGrowingLogIsListedSoonAfterItsGraceByCallsWhenDue` in `internal/debug/verdict`, which needs the new field.

**Cost.** A room whose live end has a hole at a visit is visited again within 10 s, and not 15.
