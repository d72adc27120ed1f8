# A writer that flushed each line passed for one that buffers

**Found by** a model tester of hosts. An idle log that was behind stayed `unflushed`, though its writer had ended with an empty line.

**Cause.** A regression: only a short read showed a flush, and the pipe had joined the writes.

**Fix.** A read that ends in its only empty line shows one too. A buffer of double-spaced lines doesn't.

**Test.** `TestAnEmptyLineShowsAFlushAlsoAtTheEndOfALargeRead` fails without the fix.
