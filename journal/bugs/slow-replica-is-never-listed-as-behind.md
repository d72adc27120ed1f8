# A slow replica was never listed as behind

**Found by** a model tester of the sweeper's fixes.

**How it showed.** A replica lacked 1,568 events, the oldest for 157 seconds, and `splits` listed nothing.

**Cause.** Since the age stopped coming from the record's time, each event that the replica applied began the two minutes again.

**Fix.** The sweeper remembers the newest events that were lacked at its visits. The age runs from the first visit that knew of the event which the replica waits for.

**Test.** `TestAReplicaThatFallsEverFurtherBehindIsListed`.

**Cost.** Up to 32 sightings in memory for a replica that is behind. A takeover begins the two minutes again for one that still applies events.
