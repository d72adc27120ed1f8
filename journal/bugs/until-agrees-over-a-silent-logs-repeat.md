# `--until` agrees over a silent log's repeat

**Found by** a model auditor of the documented limits.

**How it showed.** `--until a:10` got `agree` while b was cut off, and a `duplicate` once it was heard.

**Cause.** A log that was silent from that cut on was taken to end there.

**Fix.** Its tail is missing at the cut, as a gap there is, and so is a sealed log's. The suggested range ends before it.

**Test.** `TestBounds`, with logs that are silent from the cut on, and with a seal.

**Cost.** The very last cut of a room with a dead recorder gets no `agree`.
