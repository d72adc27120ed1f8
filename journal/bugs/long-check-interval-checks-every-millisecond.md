# A very long `checkEveryMs` checked every millisecond

**Found by** a model tester of outside libraries.

**Cause.** `setTimeout` overflows.

**Fix.** The wait is capped at 2^31 - 1 ms.

**Test.** "a very long time between checks isn't taken for none", in integrations/node/test. It fails at eaa506e6.

**Cost.** A check every 25 days.
