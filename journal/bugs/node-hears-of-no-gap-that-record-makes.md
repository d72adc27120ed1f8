# A Node server wasn't told of a gap that `record` made

**Found by** a model tester of hosts.

**Cause.** `record` said so only on standard error.

**Fix.** It prints each loss for a host that answers, and a check follows.

**Test.** "the server hears of a line that record turns down, and a check follows", in integrations/node/test. It fails at eaa506e6.

**Cost.** None.
