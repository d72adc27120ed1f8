# A fix for the first incident was held to another split

**Found by** a model tester of the readers.

**How it showed.** The case of a room's first incident couldn't test its fix, because of another replica's later drift.

**Cause.** The lasting split was left out only if the incident wasn't the room's culprit.

**Fix.** The case of an incident holds that incident alone.

**Test.** `TestTheCaseOfAnIncidentHoldsNoOtherSplit`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** Such a case no longer says that its split is the earliest.
