# After a restore of the whole cluster, an old file undid later changes

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** One query with a file from before the restore brought back a retention of 10 s, which deleted a new room, and a revoked credential.

**Cause:** Versions counted from the restored map again, so the forgotten maps had higher ones than the new, and any signed map of a higher version is adopted.

**Fix:** A map's version is the admin's clock in milliseconds, or one more than the last if that is higher. So the first change after a restore outranks all that were forgotten. Until that change a forgotten map is still adopted, which only brings confirmed changes back.

**Test:** `TestAMapFromBeforeARestoreUndoesNoLaterChange` in `internal/cluster/membership`.

**Cost:** Versions are long numbers. It rests on the admin's clock being later than at the last forgotten change. A change that is made with a restored `admin.json` builds on the restored map, so the forgotten changes stay lost.

**What failed on the way:** On paper, refusing a map that was made earlier than the one in force: its holder would have to go back to a lower version, and two maps would still share numbers.
