# One Yjs document broke the recorder's close

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** An object in one document came to hold itself. `recorder.close()` rejected and closed no log, so healthy rooms were `unflushed`.

**Cause.** The recorder's last check of a Yjs log calls `save()`, which threw.

**Fix.** A check that the recorder asks for, and that throws, leaves a gap in its own log.

**Test.** "a document whose last check throws gets a gap, and the recorder closes the others", which failed without the fix.
