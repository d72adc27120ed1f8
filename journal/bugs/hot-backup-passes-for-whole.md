# A backup of a running node passed for whole with blocks missing

**Found by:** a model tester of the operator's tools

**How it showed:** A backup read `blocks/` before `index/`. Put back, the node was ready and `status` said whole. Doing so node by node lost every copy.

**Cause:** The index was believed about the length of each block file. Only a store under 256 MB is scrubbed at the start.

**Fix:** `Store.checkLengths` compares each file's size with the index at every start, and turns what lies past the end into damaged ranges, which repair fills. The index notes the shortfall that it knows of, so later starts don't walk it again. Only lost commits make a node count as behind, since damaged ranges are exact.

**Test:** `TestAllThatIsShownCanBeReadWhicheverMomentsTheFoldersAreFrom` in `internal/capture/store` takes the three folders from three moments, in all 27 ways.

**Cost:** One `stat` for each block file, at the start and every 5 s.

**What failed on the way:** Nothing.
