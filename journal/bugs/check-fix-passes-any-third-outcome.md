# `--check-fix` passed any third outcome of a dispute

**Found by** a model tester of mending (M18).

**How it showed.** v2 added a field and dropped a sign. A reducer that kept the bug and renamed the field got "the fix works".

**Cause.** A dispute's fix only had to be deterministic, and unlike the broken build. The other side's record was never used.

**Fix.** The broken command says which record is wrong. In that record's place the fix must give the other side's value at every path that it recorded, and lack each field that it deleted. It may add fields, and differ at a path that was expected for the broken build. So a case now keeps the room's expectations. A right fix beside the old build's `--build-cmd` passes too, and was turned down before.

A model tester of this fix found two more. A broken command that goes by the request's build gives both records, and still passed any third outcome (X2). It names neither as wrong, so that exits 2. And a build's new key made every fix unknown, since the repeats of the old build's record lacked it (X7). Repeats no longer count for keys, which also ends a race among them. The tests are `TestABrokenCommandThatGivesBothSidesNamesNeitherAsWrong` and `TestTheFixOfADisputeMayKeepTheNewBuildsKey`.

**Cost.** Of whole states there are only hashes, so a fix that gives neither side's exits 2. A case from an earlier release has no expectations, and is judged without them.

**Tests.** `TestTheFixOfADisputeGivesAllThatTheOtherBuildRecorded` and `TestAThirdHashOfAWholeStateSaysNothingOfADisputesFix` in `internal/debug/casefile`.
