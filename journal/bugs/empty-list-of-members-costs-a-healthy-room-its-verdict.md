# `setMembers([])` cost a healthy room its verdict

**Found by** a model tester of the clients and connectors.

**How it showed.** The last replica to leave listed the others, and its log got a gap.

**Cause.** A history line can't list no members.

**Fix.** Both packages list the replica itself then.

**Test.** "the last replica to leave may list no members", in each package. Both failed without the fix.

**Cost.** None.
