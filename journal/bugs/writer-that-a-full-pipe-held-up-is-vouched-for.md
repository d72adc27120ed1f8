# `record` vouched for a writer that a full pipe had held up

**Found by.** `TestScripts/unread`, twice, on an overloaded machine.

**How it showed.** `bisect` agreed while a split waited behind 4 MB in `cat`.

**Cause.** By reading: a pipe counted as drained after 100 ms, and the writer needs the CPU to fill it again.

**Fix.** After finding the pipe full, or whole pages in it, `record` waits up to 3 s for more.

**Test.** `TestAWriterThatAFullPipeHeldUpGetsTimeToGoOn`, which fails without the fix.

**Cost.** A question just after such a last batch waits 3 s. A writer that is stalled for longer is still [believed](agree-while-the-split-waits-in-the-writers-buffer.md).
