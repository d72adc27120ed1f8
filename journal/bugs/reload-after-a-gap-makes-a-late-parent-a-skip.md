# A reload after a gap made a late parent a skip

**Found by** a model tester of the hosts' packages.

**How it showed.** A replica had a gap, was reloaded, and then applied its late parent. The lead, and `--until` before the gap, named a skip.

**Cause.** `Sequel.MayHold` passed over the gap, and then ignored a later life that applied the event.

**Fix.** A gap is passed over only if no later life applies the event. Otherwise the answer is the refusal `gap`, as without the reload.

**Test.** `TestAParentThatComesAfterAGapAndAReloadWasNotSkipped`. It fails without the change. The tester's script passes.

**Cost and what is left.** None known.
