# A repeat is acknowledged, and expires by its first arrival

**Found by.** The fault simulation's repeats at the edge of retention.

**How it showed.** With a retention of 20 s, positions 11-20 were given again while the nodes still held them. They were acknowledged, and read as expired as little as 9 s later. The host may never have had the first acknowledgement.

**Cause.** The nodes only compared a repeat, and made sure of two copies. Those kept their time of arrival.

**Fix.** Before it answers, the comparing node saves a renewal in the run's claim: a position and the end of the current period. It then compares again, since some records may have expired meanwhile. Expiry cuts a run no further than its lowest live renewal, and postpones the rest. A claim keeps the latest 144 renewals, which span a retention. A renewal is an empty jump, as a seal is, so no format changed; nodes of eaa506e6 carry it and don't heed it. An earlier design held back the whole run, which a host that repeats steadily would have kept for ever.

**Test.** `TestARepeatIsKeptForARetentionFromItsAcknowledgement`, seen to fail without the fix. `TestAHostThatKeepsRepeatingKeepsOnlyWhatItRepeats` and `TestRenewalsAreBoundedAndMergeInAnyOrder` guard the fix itself. The simulation now demands a whole retention of every repeat.

**Cost.** A log's first repeat in a period takes one more commit and a second comparison. Renewed blocks are copied once when their file is due. Not measured.
