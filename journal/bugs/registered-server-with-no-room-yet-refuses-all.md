# A registered server that has loaded no room yet bears on all rooms

**Open. Found by** a model tester of [the fix that brought it](record-promises-for-a-writer-that-never-waits.md).

**How it shows.** `record --registry` runs with no `open` line, as on a spare or a new pod, and falls silent. Other servers' healthy rooms are refused as `unflushed`. In v0.6 they agreed.

**Cause.** It promises nothing before its writer has shown that it waits. Until then a writer that will wait and one that won't have said the same.

**Why it stays.** To promise at once brings back a false `agree`. The packages always wait, and could say so at their start, but there is no such line yet. No fix was built.

**Expected to fail.** Its script in `internal/lab/known`.
