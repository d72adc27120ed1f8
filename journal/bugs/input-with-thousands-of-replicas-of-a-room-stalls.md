# An input with 20,000 replicas of one room stalled other rooms

**Found by.** A model tester of the clients and connectors.

**How it showed.** An input of 3 MB wasn't saved in minutes, and other servers' new logs waited over 20 s.

**Cause.** The same as in [many replicas in one room](many-replicas-in-one-room-stall-other-rooms.md), which has the fix, its test and its cost. This find's script now passes.
