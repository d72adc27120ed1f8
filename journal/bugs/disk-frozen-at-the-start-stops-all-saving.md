# A spool disk that was frozen at the start kept a recorder from saving anything

**Found by:** a model that read the project's documented limits

**How it showed:** Records gathered in memory until the thaw, their rooms were refused, and past 256 MiB they became gaps.

**Cause:** The pump waited for the folder, so that a dead recorder's runs would go first.

**Fix:** It waits three seconds in all, and then starts. What the dead have left is adopted after the thaw, and takes its place as any late run does.

**Test:** `TestTheHostSavesWhileItsDiskIsFrozenFromTheStart` in `recorder`, which needs `-mounts`.

**Cost:** Until the thaw a log that the dead recorder also wrote has a gap. Positions that both give with other content fork the log, where they would have been an error.

**What failed on the way:** Nothing.
