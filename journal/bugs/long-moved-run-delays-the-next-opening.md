# The opening after a long moved run read all of it

Status: fixed in part; the rest is open

**Found by** a model tester that followed up the others' leads.

**How it showed.** After a late tail had moved a run of 50 million events, the next event waited over 10 s to be saved.

**Cause.** A moved run's checkpoints lack the tail, so the opening read it from its start.

**Fix.** Events add to the state hash and the cut whatever came before. So the opening reads up to an early checkpoint, and adds what the run's last one has more. Whether a check has set the hash in between shows in the checkpoints' blindness. The script's wait is now under 0.1 s. A run that begins with a restore needs no tail at all, so its opening reads nothing.

**Test.** `TestAnOpeningReadsLittleOfALongMovedRun` in `internal/capture/node`.

**Cost.** A run that began with no gap before it, and was moved by a run that nobody knew of, is still read whole for a run that begins with no restore: nothing shows whether it has a check. A check sets the hash, and events only add to it, so two checkpoints fit both. One bit in the claim would tell, but that is a new format of claims. Going on blind in place of the read would turn one wait into refusals until the next check, and was rejected on paper.

**Expected to fail.** `TestOpenBugAnOpeningReadsAllOfARunThatAnUnheardOneMoved` in `internal/capture/node`.
