# An erasure waited for ever for damage that no peer could mend

**Found by:** the fault simulation, at seed 200000038, once an unrelated change had moved its timing

**How it showed:** A node had an unreadable sector over records that only it held. `admin erase` of another room never ended.

**Cause:** What can't be read may be the erased room's, and is written over. Lest that destroy another room's last copy, the erasure first waited until the node had no damage at all.

**Fix:** The index notes where each lost block lay. After 30 s of waiting for repair, the erasure writes around those that are still needed.

**Test:** `TestAnErasureEndsThoughNoPeerCanReplaceWhatCannotBeRead` in `internal/capture/node`.

**Cost:** A small key for each rotten block. It still waits if the place of some damage is unknown, as for an earlier release's, or if the disk refuses to write a part of the bad sector.

**What failed on the way:** Nothing.
