# Some splits are listed later than 30 s

Status: open

**Found by.** The project's own benchmarks, before the fixes in this folder. They have not been run again since.

**How it showed.** The drift of a long unused key took about a minute, a split in a partition of an hour 35 to 70 s after that healed, and 60,000 rooms that split at once 52 s. A restarted sweeper needs 100 s to open 60,000 rooms. A model tester later gave 160 live rooms a skip on a busy key, with a reducer of 10 ms an event, and none was posted in 170 s. With 530 logs opening a second and a node faulty, [one sweeper](../independent-check.md#with-the-queue-bundles-merging-and-the-stored-feed) took up to 47 s or more, and once over 71 s without its lag showing it. That cause isn't traced.

**Cause.** A cold key is traced back through the whole history, and a partition is compared only once it has healed. Each listing replays all that waits behind a hole. See [big-room.md](../big-room.md).

**Fix.** In part. A new sweeper [goes on where the last one stopped](../working-by-what-changed.md), and a cold key is looked up in [an index](../an-index-of-long-logs.md). The listing of such a drift wasn't timed again, and nothing was done for the others. Nothing is lost, and no answer is wrong.

**Test.** `splitpoint bench room big --shape long-partition --events 4000000 --live 5m`, while watching `splitpoint splits`. The split should be listed within 30 s.
