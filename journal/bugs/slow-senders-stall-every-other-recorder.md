# Senders on slow links stalled all others

**Found by:** a model tester of bad input and guards

**How it showed:** With 40 servers at 100 KB/s, a healthy server's acknowledgement had not come after 45 s.

**Cause:** A pack took its share of the node's 64 MB before its body arrived, so 16 slow ones held it all.

**Fix:** A body that hasn't arrived in 250 ms gives its share back, and goes on in a second 64 MB that is for slow ones. A connection's pace is remembered, so its next large packs go there at once.

**Test:** `TestSlowSendersHoldUpNoOther` in `internal/cluster/wire`.

**Cost:** Packs may take 128 MB. Each 16 newly slow connections delay the others once, by 250 ms. Slow senders still wait for each other.

**What failed on the way:** A pool for small packs alone was rejected on paper: a healthy server's large packs would still have waited.
