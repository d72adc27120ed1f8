# Rewriting the marks filled every node's disk in the same second

**Found by** a model tester of full disks.

**How it showed.** Three nodes had room beyond their reserves, and 16,000 swept rooms. An eighth of the retention turned, and all three stores failed for lack of space within 0.12 s.

**Cause.** All marks were written again in one compaction, which booked nothing and needed as much free as they took.

**Fix.** The index compacts a range in slices of an eighth of the reserve, and each books its space. So do erasures and kept incidents. The first try skipped the rewrite where there wasn't twice the room, which would have kept replaced values on a crowded disk for good.

**Cost.** Up to one more flush for each slice.

**Test.** `TestMarksAreWrittenAgainWithLessFreeThanTheyTake` in `internal/capture/store`.
