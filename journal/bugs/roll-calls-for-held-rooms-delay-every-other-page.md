# Roll calls for held rooms delayed the pages of all others

Status: fixed

**Found by** a model tester of the fixes to the roll.

**How it showed.** One server's `CatchUp` stalled while 6,000 rooms had a drift [that waited for the roll](move-through-a-cut-off-server-is-called-skipped.md). Splits in other rooms were posted 49 s late or more.

**Cause.** Each such visit called the roll, waited 10 s for the stalled recorder, and took up a worker meanwhile.

**Fix.** For 20 s after a call has failed slowly, only eight visits wait for one at a time. The others hold their findings back, and look again in 10 s.

**Test.** `TestFewVisitsWaitForARollCallOnceOneHasBeenSlow` in `internal/capture/node`.

**Cost.** The first calls still take up the workers for 10 s. Once the recorder is back, some held findings are listed up to 30 s later.
