# A first writer that outlived the takeover was acknowledged and hidden

**Found by** a model tester that followed up the others' leads.

**How it showed.** With automatic positions, a server went on writing after another had taken over and those records had expired. `Flush` returned nil, `cat` lacked the events, and `bisect` agreed on a forked log.

**Cause.** Its records lie before those of the later runs, and so among the expired positions. The fork was marked there, where no reader looks. Its run might also be spent, and nodes warned a writer only while a later run still held records.

**Fix.** Nodes warn also when the later runs have expired, and say which positions no reader is shown. Those are not acknowledged, and get `ErrExpired`. While a writer that has forked the log holds records that have not expired, the expired positions read as `chain`.

**Test.** `TestAFirstWriterThatOutlivesTheTakeoverForksTheLog` in `internal/capture/node`.

**Cost.** The claim of a run that forked its log stays for good.
