# An event that never ended dropped every check, with no gap

**Found by.** A model tester of recorders and packages.

**How it showed.** A library threw after `log.begin`, on a replica that had drifted. The room agreed, also after `recorder.close()`.

**Cause.** A check during an event was skipped, and the recorder's close didn't give up on the event.

**Fix.** Such a check follows the event, and `record` gets no answer meanwhile. An event that hasn't ended 3 s later, or at the recorder's close, is a gap.

**Test.** "an event that never ends leaves a gap, ..." and "a check that is asked for during an event follows it, ...", which failed without the fix.

**Cost.** An event that lasts over 3 s past a check is a gap though it ends later. The server's other rooms get no vouch for that long.
