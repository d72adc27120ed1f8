# `rebuild` dropped the history of a Yjs document with `gc: false`

**Found by** a model tester of the packages, by reading.

**How it showed.** Such a document keeps deleted content, for earlier versions. The state that `rebuild` printed had none, with exit 0.

**Cause.** The reducer command opened each document with Yjs's default, which collects garbage. The hash leaves deleted content out, so nothing differed.

**Fix.** Such a replica's build has the mark `(in order nogc)`, and the command opens its documents with `gc: false`. The debugger already parts a mark of that form from the build's name, so the builds of a room still count as one.

**Weighed.** To replay every document so would need no mark, but would print text that users had deleted for good.

**Cost.** Sixteen bytes of the build. Where a room has replicas of both kinds, the command holds a document for each. A record of v0.6 has no mark, and a lineage that passes through a replica which collects garbage has lost that history, as the replica had.

**Test.** "a rebuilt document keeps deleted text only if the replica did", in `integrations/yjs/test/verdicts.test.ts`, failed without the fix.
