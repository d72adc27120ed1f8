# A short block that was spoilt in memory counts as a copy (open)

**Found by** the independent check, reading the store against the rule that repair counts only copies that can be spelled out.

**How it shows.** A record goes wrong in a node's memory after its pack's sum was checked, and before its block gets a checksum. A merge that spells the block out makes that damage, and repair mends it. A period that came too fast is only joined, so there nothing but a reader finds it: the scrub checks checksums, and a peer copies the block as it is stored. So two nodes can count on one wrong copy. If the third then loses its disk, those records are refused as `chain`, up to the checkpoints on both sides. No reader gets them.

It takes faulty memory or a faulty encoder, and then two lost disks, or one if the record had only two copies. On real processes [it didn't happen](../independent-check.md#flipped-bits-and-lost-records).

**Not mended,** since both ways cost what the peak lacks: the scrub could spell short blocks out, or `ReadAsStored` merged ones.

**Test.** `TestRecordsThatBreakTheirChainAreNoCopyOnceMergedAndScrubbed`, expected to fail.
