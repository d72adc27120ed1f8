# A short block that was spoilt in memory counted as a copy

**Found by** the independent check, reading the store against the rule that repair counts only copies that can be spelled out.

**How it showed.** A record goes wrong in a node's memory after its pack's sum was checked, and before its block gets a checksum. In a period that came too fast to be spelled out, only a reader found that. A peer copied the block as it was, so two nodes could count on one wrong copy. If the third then lost its disk, the records were refused as `chain`. On real processes [it didn't happen](../independent-check.md#flipped-bits-and-lost-records).

**Cause.** The scrub and `Import` checked only checksums.

**Fix.** `Import` spells out each short block before it stores it. It passes over one that fails, and repair then asks for those records whole, so the peer finds its own damage. The scrub spells out each merged file's short blocks once.

**Cost.** About 0.5 µs a record on the node that copies, and again in the first scrub after each start.

**What is left.** A node's own spoilt block counts until its merge, its scrub, a reader or a peer's copy reaches it. Whole blocks are still copied on their checksums.

**Tests.** `TestAShortBlockThatBreaksItsChainIsNotImported` and `TestRecordsThatBreakTheirChainAreNoCopyOnceMergedAndScrubbed` in `internal/capture/store`.
