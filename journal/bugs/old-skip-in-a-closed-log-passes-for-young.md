# An old skip in a log that has closed passes for a young one

**Status: fixed.** A needless refusal. Found by a model tester, in a fleet with dead servers and no registry: it was all 17 of 199 pages with two hashes that went unanswered.

**How it showed.** A replica skips an event, its room goes quiet, and minutes later its log closes. While any recorder was silent the page was refused as `unflushed`, and after a seal as `undecided`.

**Cause.** A hole under 10 seconds old may be a parent that came late, on the silent server. Under a running writer a hole ages by the nodes' clocks. Once the log had closed, only its records could age it, and they ended just after the hole. So a skip that was named while the log was open became young again.

**Fix.** A close already says for how long the run was open, and when it was given its last event, both by the host's steady clock. A head now passes the difference on, as `Span.Idle`. A hole has lasted if its run stayed open for 10 seconds after that event.

**Test.** `TestAHoleAgesUntilItsLogCloses` in `internal/capture/node`, which failed without the fix. It also demands the refusal if the log closes after 3 seconds.

**Cost.** An export's manifest has one more optional field. A run that ends with no clean close is aged as before.
