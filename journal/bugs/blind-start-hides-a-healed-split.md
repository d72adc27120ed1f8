# After lost records, `--since` can agree over a split that has healed

Status: fixed, but for a limit at the edge of retention

**Found by.** The property tests of bounds, in 5 of about 3,000 generated rooms.

**How it showed.** Records before `--since` were lost or had expired. The whole room had a split in the range, which healed, and `bisect --since` said `agree`. With no bound too, a key that an expired fault had left unequal got `agree`, if a later write erased the difference.

**Cause.** Three causes.

1. A `--since` position was held only against its own log's retention. Other logs' records of the range could have expired (three rooms).
2. The records between a gap and the next check or restore barred `agree` only if they were the log's last (one room).
3. If two lineages began blind at different cuts, any difference that went away was dropped, however far from their starts (one room).

**Fix.** 1. Such a range is refused as `expired`, by every reader.
2. They bar it wherever they lie in the range.
3. A difference is dropped only if it is gone before each side has all the events that the other has lost. Until then one of those may have touched the key on one side alone.

**Test.** `TestAHealedSplitThatRestsOnLostRecordsIsNoAgreement` in `internal/cli`, and `TestADifferenceThatOutlastsTheEdgeOfRetentionIsNoAgreement` in `internal/debug/verdict`. The property test passed 2,500 rooms. `TestTwinsOfADifferenceThatHealsAtTheEdgeOfRetention` plays both pasts of the limit: the range begins at the first match at which each side has all that the other has lost.

**Cost.** A `--since` at the very edge of retention, or between a gap and the check after it, is refused where it agreed. A healthy room whose keys depend on the state can be refused as `expired` while a false match lies across that edge. That was 1 of 300 generated boards, each asked 17 times as it expired: seed 6124 of `TestAHealthyBusyRoomAgreesThroughoutExpiry/on_a_board`, which agreed before.

**What failed on the way.** Keeping a difference that arose in a stretch of several keys refused a healthy board (`TestAFalseMatchAtTheEdgeOfRetentionRefusesNothing`). Such a stretch may end at no true match, so that one is still dropped. A difference that heals among the very first retained events is still dropped. Logs with no opening restore get no `agree` until they have given their hashes. A healthy room whose keys depend on the state leaves the same records: one replica's lost event deleted a list with a card in it, and the other had moved the card out first.
