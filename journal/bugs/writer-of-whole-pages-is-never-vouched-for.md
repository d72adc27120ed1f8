# `record` never vouched for a busy writer of whole pages

**Found by.** A model that read the fix for [a full pipe](writer-that-a-full-pipe-held-up-is-vouched-for.md).

**How it showed.** A healthy room was refused as `unflushed` in 12 queries of 12, while its writer gave 4 KiB blocks, or batches of 62 kB, at least once a second. eaa506e6 agreed in 2 s at most.

**Cause.** A regression: after such a read, an empty pipe counted only from 3 s on, and each next read began that wait anew.

**Fix.** The times for which the pipe is empty add up, to 3 s after such reads and to 0.1 s after others.

**Test.** `TestAWriterOfWholePagesIsDrainedThoughItNeverRestsForLong`, which failed without the fix.

**Cost.** Those queries take 3 to 4 s. A pipe that is never empty still gets no vouch, since its writer may hold any backlog.
