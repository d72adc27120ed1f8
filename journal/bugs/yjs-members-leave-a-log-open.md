# A Yjs log that had only listed its members stayed open

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** After `setMembers` on an unedited document and a clean stop, the room was `unflushed` until it was sealed.

**Cause.** `setMembers` wrote without enlisting the log, so the recorder's close didn't check or end it.

**Fix.** It enlists the log.

**Test.** "the recorder closes a log that has only listed its members", which failed without the fix.
