# A spool's head from just before its run was named passed for the first release's

Status: fixed

**Found by** a model that read the code, as a lead.

**How it showed.** Only in a test, which puts back a queue's head as it is for some microseconds of an opening. A power cut may keep that beside later entries. The run was then marked as the first release's, whose long numbers count as equal to any that round to them.

**Cause.** A run with no epoch was taken for that release's, whatever its spool's version.

**Fix.** Only a spool of version 1 gets that mark.

**Test.** `TestAHeadFromBeforeItsRunWasNamedIsNotTheFirstReleases` in `recorder`.

**Cost.** None.
