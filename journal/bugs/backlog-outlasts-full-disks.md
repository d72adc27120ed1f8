# A backlog outlasted full disks for good

**Found by** `TestAClusterStaysOneSizeAndGetsOverFullDisks`, in 6 of 24 runs with `-cpu 1`.

**How it showed.** Six retentions after the disks had room again, hundreds of records still waited in one spool, while later ones were saved. In two of three traced runs the backlog did end, but by loss: one node had taken it alone and let it expire, so 253 and 331 records got `ErrExpired`.

**Cause.** The backlog left as one pack, which books 5 MB of a disk of 8. A node turns a pack down whole, and the recorder sent the same one again. Small packs took all that expiry freed, so it never fitted. Each refusal also made the node count as full.

**Fix.** A node that turns a pack down gets half of its runs next, the smallest first. Once it takes some, it is offered all the rest.

**Test.** `TestABacklogThatFitsNoDiskAtOnceIsSavedInParts` in `internal/capture/node`. The soak checks its last size in every run again. Twelve traced runs of twelve ended with nothing waiting and nothing lost.

**Cost.** One more round trip after a refusal. One log's run isn't split, so one of up to 6 MB, or a larger record, still needs that much room at once.
