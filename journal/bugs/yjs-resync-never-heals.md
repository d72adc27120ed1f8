# A Yjs split never healed after a resync

**Found by.** A model tester of hosts.

**How it showed.** The drifted replica had closed, and `healed` stayed false.

**Cause.** It stays in use until a list of members leaves it out, and the package could write none.

**Fix.** `replica.setMembers` writes one.

**Test.** "a drift has healed once its replica is off the list of members". The tester's script makes no such call, and so still shows it.

**Cost.** The host must call it: only it knows that a replica won't be back.
