# Killed recorders unsent run gets agree

**Found by** a model tester of the documented limits.

**How it showed.** A closed room got `agree` while its split lay in a killed recorder's spool.

**Cause.** A recorder that seemed killed refused nothing past a close.

**Fix.** Any silence refuses an agreement past a close.

**Test.** `TestARecorderThatIsKilledKeepsAClosedRoomFromAgreeing`, which fails without the fix. The tester's script passes.

**Cost.** After a crash, closed rooms get no `agree` until the spool is sent or the recorder is sealed. See [the rule](../missing-runs.md).
