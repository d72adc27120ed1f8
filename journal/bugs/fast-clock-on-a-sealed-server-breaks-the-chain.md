# A fast clock on a sealed server turned its records into `chain`

Status: fixed

**Found by** a model tester of the fixes to nodes and logs.

**How it showed.** A server whose clock was 5 s fast died, and its replica went on elsewhere 2 s later, on other keys. After the seal the room was refused.

**Cause.** [The rule for two writers](short-overlap-of-two-writers-is-a-false-split.md) took a sealed run's last stamp for its end, and compared that with the nodes' time.

**Fix.** The run ends no sooner than its opening, by the nodes' time, plus the time between its first and last stamps.

**Test.** `TestAFastClockOnASealedServerForksNothing` in `internal/capture/node`.

**Cost.** One more read at such a seam. An overlap is missed if it is shorter than the time from the sealed run's opening to its first retained record.
