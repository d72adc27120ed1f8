# A resync of a late log turned its refusal into agreement

**Found by** a model tester of answers.

**How it showed.** A log that began late applied an event twice, and was resynced. The room got `agree`.

**Cause.** Its first life had no match with the other log, and only lineages in use need one.

**Fix.** The backstop refuses `agree` as `undecided` over a repeat on one replica. That reads only the last 2,048 records. A late log's replaced life now needs a match too, or the refusal is `earlier`.

**Test.** `TestAResyncOfALateLogBringsNoAgreementOverItsRepeat`. It fails on eaa506e6, and with the backstop alone. The tester's script passes.

**Cost and what is left.** The split is not named, and a healthy room of that shape needs `--since`. The tester saw the same with other kinds of split, which weren't tried again.
