# A deleted ShareDB document got a healthy room refused

**Found by** a model tester. A follower that had stopped earlier gave `earlier`.

**Cause.** Creations, deletions and new roots were restores, whose cuts claimed events that no log held.

**Fix.** Each is a check, and then an event on every field.

**Test.** "a deletion, a creation and a new root are events".

**Cost.** The wiring has to be copied again.
