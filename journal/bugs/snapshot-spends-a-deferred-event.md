# A snapshot spent a deferred event

**Found by.** A model tester.

**How it showed.** An event that was deferred, and tried again after a snapshot, left a gap.

**Cause.** The snapshot recorded it as dropped.

**Fix.** It stays held, and the provenance lists it. A loader that goes on without it has a gap, and is not blamed for a skip.

**Test.** "a deferred event may be tried again after a snapshot, and a loader that goes on without it has a gap".
