# A failed write of the index's manifest left Pebble's memory unsound

**Found by** the fault simulation under the race detector: seed 100000007 panicked in 3 runs of about 35, with "minIntervalIndex in TableMetadata out of sync".

**Cause.** Pebble renumbers its first level's tables for a new version before it writes the manifest. If that write fails it expects the process to end, and doesn't undo the numbers. We carried on, believing its memory sound, and the next compaction to end used them. Only race builds check that. By reading, others could index out of range.

**Fix.** Writes to a manifest never seem to fail, and nor does the making of a new one or of its marker. The store has failed by then, so nothing more reaches the disk, no file is deleted, and `Flush` and compactions return the store's error.

**At first not covered.** A disk that filled while Pebble changed to a new manifest, as it does after 128 MB, still failed the marker. The test of that waited for the version in vain. Since no failed write reaches Pebble's `Fatalf` any more, any call of that now ends the index's use.

**Test.** `TestAFailedWriteOfTheManifestIsToldToTheStoreAndNotToPebble`, `TestAFailedChangeOfManifestsIsToldToTheStoreAndNotToPebble`, and that seed.

**Cost.** None.
