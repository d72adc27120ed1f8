# A failed deletion hid a file from expiry and erasure

**Found by.** A model tester of the store.

**How it showed.** After one EIO from `unlink`, an expired file stayed with all its records, and `admin erase`
reported the room gone.

**Cause.** The shelf took a file off its list before deleting it. Expiry, the scrub and erasures go by that list.

**Fix.** A file stays listed until it has gone.

**Test.** `TestAFileThatCouldNotBeDeletedGoesLater`. It failed before the fix, and the tester's script now passes.

**Cost and what is left.** None is known.
