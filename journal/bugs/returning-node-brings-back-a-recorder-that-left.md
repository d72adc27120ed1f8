# A node that had been down brought back a recorder that had left

Status: fixed, with a residue

**Found by** a model, by reading. It was a lead.

**How it showed.** While one node was down a recorder closed, and 17,000 more came and went. Once the node was back, every closed room was refused.

**Cause.** A roll keeps 16,384 excused recorders, and dropped the oldest. Those are the ones that the absent node still takes for running, and no peer could then say that they had left.

**Fix.** Those go first that came after the node was last heard.

**Test.** `TestANodeThatWasDownBringsBackNoRecorderThoughManyHaveComeAndGone` in `internal/capture/node`.

**Cost.** None.

**Residue.** If all its peers have restarted too, they drop the oldest as before. That is [an end that no node knows of](recorder-that-ends-in-an-outage-refuses-every-closed-room.md), and `seal --silent-for` ends the refusal.
