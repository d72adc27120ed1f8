# A snapshot spent a deferred event

**Found by.** A model tester.

**How it showed.** An event that was deferred, and tried again after a snapshot, left a gap.

**Cause.** The snapshot recorded it as dropped.

**Fix.** At first it stayed held, and the provenance listed it. Now [it is never recorded](deferred-event-that-all-give-up-is-called-a-skip.md).

**Test.** "a deferred event may be tried again after a snapshot, and a loader that goes on without it has skipped it".
