# Repair compared every ended run, in every round

**Found by.** A model that profiled the nodes on the long day.

**How it showed.** Four old rooms took 11% of the nodes' CPU for repair's comparisons, with no record missing.

**Cause.** For each room that had changed, both peers copied all its runs and hashed all their claims, and the summary listed them all.

**Fix.** A claim's hash is kept. A node that has caught up says from which cursor, and a room of 64 runs or more that has only gained records since lists only the runs that did. After any other change it lists all.

**Test.** `TestRepairComparesOnlyTheRunsOfAnOldRoomThatGrow`. Without the fix peers send 48 kB beside 70 logs and 405 beside 700. It also fails if a run that grew is left out.

**Cost.** 40 bytes of memory for a run.
