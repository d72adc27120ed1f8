# A reducer command that takes a few seconds to start is started again for every event, so nothing is listed and `bisect` doesn't finish

**Found by.** A model tester of the connectors.

**How it showed.** A command that flushes and takes 2.5 s to start was started hundreds of times, and nothing was listed.

**Cause.** Each trial of whether it flushes waited 300 ms, on a copy that was still starting. The sweeper also cut off copies that were only starting.

**Fix.** A trial waits twice as long as any closed copy has taken. Once trusted, a copy gets two seconds more than that, and only running out of it ends the trust. The watch allows for the start-up, and until that is known it spares the oldest copy.

**Test.** `TestASlowStarterIsStartedABoundedNumberOfTimes` in `reducer/process`. It failed without the fix, and the find's script now passes.

**Cost.** A command that doesn't flush waits out one more trial at first. With a slow starter, a hang may be noticed up to twice the start-up later.

**What failed on the way.** Holding a spare back for the trial, as first planned, turned out needless.
