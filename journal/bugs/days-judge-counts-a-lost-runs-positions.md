# The day's judge counts the positions of a run that was lost

**Found by** [the long day](../the-long-day.md#after-the-later-fixes), six times in one run. Those answers weren't kept, so this is the only cause found that fits, and isn't proved to be theirs.

**How it showed.** A healthy old room, asked with `--since` and `--until` its close, was graded wrong: "it agrees without comparing replica-a up to position 153912".

**Cause.** The judge was wrong, and the answer right. The fleet counts every record that it gives a log. Automatic positions count only those that the nodes have, and one for a run whose end they don't know. So a server that is lost with its spool moves all later positions down. The judge allowed for that in a culprit, and not in an agreement, since such a gap refuses a young room. An old room is asked since its last incident, which may have come after the gap. Every question of that idle spell then fails alike.

**How it was shown.** Old rooms each lost a server with ten unsaved records before the day, and nobody sealed it. Two questions in one room got the same words. The kept report agreed with `replica-d` compared to 604, and named its gap at 31. The fleet had given that log 613 records: 613 − 10 + 1 is 604. In the export, record 604 is its closing check, with the cut and hash of the other three.

**Fix.** If the report names gaps in a log before its range, the judge wants that log compared to the position that it wanted before, less the records that its earlier runs had yet to save, plus one for each gap. Other logs, and the bound's own, get no allowance. It is exact unless a node holds records that it never acknowledged, and then lower by those.

The day now also keeps each wrong answer unasked, with its question, truth and export.

**Test.** `TestAnAgreementPastALostRunIsHeldToThePositionsThatTheNodesCount`. Its two right answers failed without the fix, and five forged ones still fail with it.

**Another mistake of that judge.** An incident that is kept past its records has no keys. The judge then held an old room's drift to the room's last fault, and called it false. It now finds such a drift by its replica and place: `TestADriftThatIsKeptWithNoKeysIsKnownByItsPlace`.

**Cost.** None to the product.
