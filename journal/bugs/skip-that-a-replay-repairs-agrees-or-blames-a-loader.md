# A skip that a resync replayed got agreement

**Found by** a model tester of answers.

**How it showed.** A replica lacked an event for an hour, and was resynced from before it. The room agreed, or a loader was named.

**Cause.** A hole passes for a late parent if its replica ever applies the event.

**Fix.** The backstop refuses `agree` over a check that claims the event with another hash, and names no loader for a skip. That reads only the last 2,048 records. `agree` is also refused if a replaced life went without an event for 10 s or more.

**Test.** `TestAResyncFromBeforeASkipBringsNoAgreement`. It fails on eaa506e6, and with the backstop alone. The tester's script passes.

**Cost and what is left.** The split is not named.
