# One failed write to Redis killed the manual's Hocuspocus server

**Found by** a model's review of outside assumptions.

**How it showed.** The process ended on an unhandled rejection while Redis was at `maxmemory`.

**Cause.** The extension dropped the promise of `send`. Also, one failed `XREAD` ended the guide's reader for good, and Hocuspocus 3 ends the process when a store fails.

**Fix.** An event is kept and sent again until that succeeds, also after its document is unloaded. A server that stops waits 10 s for that. The guide's reader tries again, and under Hocuspocus 3 so does a store.

**Test.** "the guide's servers outlast a Redis that turns down reads and writes, and then catch up", on a real Redis, and "events that couldn't be sent are sent again, also after their document is unloaded, and the channel closes last".

**Cost.** Unsent events take memory during an outage. A Hocuspocus 3 server doesn't stop by itself while its database turns stores down.
