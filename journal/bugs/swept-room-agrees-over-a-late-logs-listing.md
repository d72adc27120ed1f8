# A swept room agrees though a late log's check lacks an event's effect

Status: open

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** A log with no opening restore lacked an event that the other applied, and its first check listed the key without that event's effect. The unswept room is refused as `earlier`, and the swept one agrees.

**Cause.** By reading: the event is taken to precede the log, and its key is unknown there. A pass that has yet to read the check forgets the key, and a first listing reports only keys that are known to have changed. With no check on the other log, no hashes are compared.

**Fix.** None yet. The lane would have to keep such keys until its first listing.

**Test.** `TestOpenBugALateLogsFirstListingIsHeldAgainstWhatItLacks` in `internal/lab/truth`.

**Cost.** None.

**What failed on the way.** No change was tried. It was 1 of about 31,000 generated late captures.
