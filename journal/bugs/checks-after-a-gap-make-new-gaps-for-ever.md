# Each gap's check made the next gaps

**Found by** a model tester of hosts.

**Cause.** Checks filled the backlog, so events were dropped.

**Fix.** A check that can wait does so while half the limit is in use.

**Test.** "checks leave room for events", in integrations/node/test. It fails at eaa506e6.

**Cost.** Later checks under load.
