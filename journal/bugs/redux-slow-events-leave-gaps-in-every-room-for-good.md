# Three slow Redux events left gaps in every room with a `null` member

**Found by** a model tester of the changes to the packages, on the real programs. It is a regression of [listing what a reducer reads](../listing-what-a-reducer-reads.md).

**How it showed.** Three events in a row took over 0.5 s beside a `null` member. From then on, each such event in any room of that process was a gap.

**Cause.** The run without null members had a fixed bound, and its stops were counted by reducer, which rooms share. After three, no run was tried, so nothing could reset the count.

**Fix.** The bound is 1 s and ten times what the event has just taken, so a slow event isn't stopped. Stops are counted by log, and three in a row bring a rest of a minute, after which one run is tried again.

**Tests.** "slow events beside a null member leave no gap, and leave Immer as it was", and "a reducer that never ends without its null members is given a rest, in that room alone". Both failed without the fix.

**Cost.** A reducer that never ends without its nulls stalls the server three times for at least 1 s in each log, and then once a minute. It was 1.5 s in all. A slow event's third run is now waited for.
