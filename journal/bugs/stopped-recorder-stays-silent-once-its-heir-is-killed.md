# A stopped recorder stayed silent once its heir was killed

**Found by** a model tester of the packages (Z17).

**How it showed.** An heir sent one spool, and was killed during the next. The first spool's owner stayed silent for good.

**Cause.** The mark of a clean close lies in each queue's head, and went with the last queue. The next heir took the empty spool for one that a power cut had left.

**Fix.** The folder notes such a spool as spent before its last queue goes, and an heir takes that for the mark. That needs extended attributes, as the other notes of spent spools do.

**Test.** `TestAClosedSpoolStaysWholeIfItsHeirIsKilledAfterSendingIt` in `send/spool`.
