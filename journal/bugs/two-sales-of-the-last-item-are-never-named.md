# Two sales of the last item are never named

**Found by** a model tester of the fixes on verdicts.

**How it showed.** Each replica rejected whichever of two events came second. That `order` split was refused as `undecided` by key, and as `reducer` for whole states.

**Cause.** A rejection with `"threw":true` counted only for a record that had changed nothing, so the other order's replay was unknown. Whole states never counted one, and held states weren't told of it.

**Fix.** Such a rejection goes by the rule for any throw. On the record's inputs it must be what the record shows. On others it counts if the reducer reproduces the record.

**Tests.** `TestEventsThatRejectEachOtherAreAnOrderSplit`, `TestAHeldStateOutlastsARejectionThatThrew` and `TestAHeldStatesRejectionSaysThatItThrew`, each seen to fail without the fix. The tester's script passes.
