# A ShareDB document whose root is a list got a healthy server named

**Found by.** A model tester of hosts.

**How it showed.** One insertion and a restart gave a `drift`.

**Cause.** An operation listed one index as its key, and moved all the later ones.

**Fix.** A root that is no object is recorded as one field.

**Test.** "a root that is a list or a text is one key", which failed without the fix.

**Cost.** Each of its events records the whole document twice.
