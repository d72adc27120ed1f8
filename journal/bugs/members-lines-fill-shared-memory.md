# Every change of a log's members stayed in shared memory

**Found by:** a model tester of the clients

**How it showed:** 20,000 changes took 146 MiB, and at 1 GiB recording failed.

**Cause:** Each label was appended to the head.

**Fix:** It is written in place, first in one head and then in its twin.

**Test:** `TestANewLabelTakesTheOldOnesRoom` in `internal/send/spool`.

**Cost:** A log keeps the room of its longest list, twice.

**What failed on the way:** Nothing.
