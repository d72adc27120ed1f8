# A replica that had left was listed as behind once it expired

**Found by** a model tester under load.

**How it showed.** `splits` listed it for good, and its alert never resolved.

**Cause.** A closed log was excused only by its last record, which had expired.

**Fix.** A log that has ended and expired whole is never listed.

**Test.** `TestAClosedLogThatHasExpiredIsNotListedAsBehind`. It fails without the change. The tester's script passes.

**Cost and what is left.** None known.
