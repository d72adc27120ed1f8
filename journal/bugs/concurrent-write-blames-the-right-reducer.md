# A concurrent write gets the right reducer refused

**Found by.** A model tester of the last fixes.

**How it showed.** One replica rightly rejected a withdrawal, and then applied a deposit. Its peer applied the deposit first, and wrongly accepted the withdrawal. The room was refused as `reducer`. The tester saw d18f8585 name the peer, and this refusal in 14 of about 420 generated rooms, some of which d18f8585 refuses too.

**Cause.** A regression, which the tester put down to d05e1c87. By reading: a peer's rejection is a witness for the reducer only if it read exactly the same values.

**Fix.** A reducer's rejection proves nothing while it may only mean that this build doesn't know the payload. So the event is replayed on the values that its keys had nearby. If the reducer accepts it on any, it knows the payload, and the peer's wrong acceptance is named.

**What stays refused.** With no such value, an older reducer that rejects the payload always has the same records as the right one. The replicas may then only have applied the two events in different orders.

**Test.** "a wrong acceptance is named though its peer rejected the event on other values, if the reducer is seen to know it", which gave `refused reducer` without the fix.
