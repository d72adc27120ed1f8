# A log that stayed closed held back its room's sweep

**Found by.** The model that fixed [a wider bug](one-deploy-swamps-the-sweeper-for-an-hour.md).

**How it showed.** The sweeper held the room's next 16,384 events, and with little memory failed it.

**Cause.** A match needs all lanes, and only a life that was replaced was ended early.

**Fix.** So is that of a closed or sealed log, once 1,024 steps wait.

**Test.** `TestReplicasThatGoOnMatchWithoutALogThatStaysClosed`

**Cost.** A replica that returns after so many events, and applies them with no restore, sends the pass back to an earlier snapshot.
