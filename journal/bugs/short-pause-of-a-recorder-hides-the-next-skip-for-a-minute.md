# A recorder's pause hid the next skip for a minute

**Found by** a model tester under load (A34).

**How it showed.** A skip was listed after 59 s, with no lag.

**Cause.** Waits for a recorder counted as a listing's work, and earned ten times the rest.

**Fix.** They don't count. A listing that rests for over 10 s counts as lag.

**Test.** `TestAWaitForARecorderPutsOffNoLaterSkip`, `TestAListingThatIsPutOffCountsAsLag`

**Cost.** None.
