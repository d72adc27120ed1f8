# An undecided change stops healing

**Found by** the model that fixed [a wider bug](interrupted-change-lies-in-wait-and-stops-healing.md).

**How it shows.** An admin's command is killed after nodes have accepted its change. If a node then dies, its rooms aren't taken over until an admin decides that change. `status` says so.

**Cause,** by reading. The healer's proposal meets the admin's, which a node's permit can't sign.

**Fix.** An admin's proposal carries the signature of one map that the nodes may put in force in its stead, and that map's permit. It is the change itself or, if that deletes or moves rooms, one that drops it. A healer decides so only when a healing is due.

**Test.** `TestAnInterruptedChangeDoesNotStopHealing`, which failed before.

**Cost, and what is left.** Each change signs two permits. Until the next change, whoever has a node's credential could put the dropping map in force; so none is signed for a removal or a revocation. Healing still waits for an admin if the command was an older release's, or takes a node out, since that may have come back.
