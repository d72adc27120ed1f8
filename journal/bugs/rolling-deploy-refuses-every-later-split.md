# After a rolling deploy, every later split was refused

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** Three replicas were replaced under new names, 7 s apart. A later misapplied event was refused as `unflushed`, for one that had left.

**Cause.** [A closed peer's list counts](members-trace-ends-when-the-peers-close.md) if that peer outlasted the member, and it did so whatever later lists said.

**Fix.** It no longer counts once a later list has neither of the two.

**Test.** `TestASplitIsNamedAfterARollingDeploy`, and the tester's script.

**Cost.** A running replica's stale list still refuses, until it lists the members anew. An unheard run of a member that has been dropped is no longer suspected.
