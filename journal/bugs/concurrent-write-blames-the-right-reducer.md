# A concurrent write gets the right reducer refused

**Found by.** A model tester of the last fixes.

**How it showed.** One replica rightly rejected a withdrawal, and then applied a deposit. Its peer applied the deposit first, and wrongly accepted the withdrawal. The room was refused as `reducer`. The tester saw d18f8585 name the peer, and this refusal in 14 of about 420 generated rooms, some of which d18f8585 refuses too.

**Cause.** A regression, which the tester put down to d05e1c87. By reading: a peer's rejection is a witness for the reducer only if it read exactly the same values.

**Still open.** It was found too late in the round for a fix to be tried.

**Test.** "a wrong acceptance is named though its peer rejected the event on other values" is expected to fail, and gave `refused reducer`.
