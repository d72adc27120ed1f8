# A block file that was put back brought an erased room back to the disk

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** The room stayed in the file, and a second `erase` said at once that it was gone.

**Cause:** A node reads its disk for erased rooms only when there are new ones, or it is behind.

**Fix:** The scrub writes over any block of an erased room. It reads a store of up to 256 MB at the start, and any store at `verify`.

**Test:** `TestABlockFileThatIsPutBackLosesItsErasedRoomsAgain` in `internal/capture/node`.

**Cost:** In a larger store the blocks stay until the scrub comes by, or `verify` is run.

**What failed on the way:** Nothing.
