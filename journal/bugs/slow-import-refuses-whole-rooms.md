# Files that were imported over 10 s apart were refused

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** Three logs had ended within 20 ms, one of them behind. Imported 12 s apart, they were `unflushed`.

**Cause.** [A closed peer's list counts](members-trace-ends-when-the-peers-close.md) if that peer outlasted the member, by the nodes' clocks, which gave the times of the imports.

**Fix.** A peer doesn't count if it was opened after the member had left, and the two logs' own times end within 10 s of each other.

**Test.** `TestALaterImportOutlastsNoMember`, and the tester's script.

**Cost.** [Imports that overlap](overlapping-imports-refuse-a-whole-room.md) are still refused. So was [an export](export-lacks-the-times-of-its-runs.md).
