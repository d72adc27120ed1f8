# A rollback after a rejected event got a healthy replica named

**Found by.** A model tester of hosts.

**How it showed.** `bisect` named a drift on the replica that had rolled back.

**Cause.** A regression: `restore` recorded held rejections with values read from the state that had already replaced theirs.

**Fix.** There they get the values that they read, unless an event has touched those since.

**Test.** "a rollback after a rejection is no drift", which failed without the fix.

**Cost.** None known.
