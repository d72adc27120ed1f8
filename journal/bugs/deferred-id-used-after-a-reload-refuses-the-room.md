# A deferred event's id couldn't be used again after a reload or a resync

**Found by** a model tester of the packages.

**How it showed.** The room was refused, and `onError` advised to throw `Deferred`.

**Cause.** A close, a restore, a descendant and the limit of 1,000 each recorded the attempt as an event that changed nothing.

**Fix.** [A deferred attempt is never recorded](deferred-event-that-all-give-up-is-called-a-skip.md).

**Test.** "a deferred event's id may be used whatever has come between", which failed without the fix.

**Cost.** As for that fix.
