# Rows that were deleted after a seal let a held room agree

**Found by** a model tester of upkeep (Z9).

**How it showed.** A cut-off server loaded a room by a row and died, while no other ran. It was sealed, and its rows deleted, as the manual allowed. The room agreed, with no note.

**Cause.** The seal didn't need the rows to have been read. The first reading afterwards found none, and took the server for accounted.

**Fix.** `seal --silent-for` spares a server whose registry is silent, and fails with the reason. A seal of one of its logs leaves it on the roll. A second seal, after the first has given the registry up, takes it. That write-off is stored as `Unread`, which no later reading accounts for, so reports keep their note.

**What no fix can do.** Rows that are deleted before anyone has read them leave the nodes the same as none (`TestRowsThatAreDeletedUnreadLeaveTwoPastsOfOneRoom`). So the manual allows it only after a seal that has read them.

**Cost.** With no server running, a dead one takes two seals.

**Test.** `TestAServerIsNotSealedBeforeItsRowsAreRead`.
