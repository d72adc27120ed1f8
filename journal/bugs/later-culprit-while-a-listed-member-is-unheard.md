# Later culprit while a listed member is unheard

**Found by** a model tester of the documented limits.

**How it showed.** A later event was named as the earliest while a listed member's run was unheard.

**Cause.** A list of members guarded only `agree` and skips, and a lease ended the other refusals after five minutes.

**Fix.** The lease is gone. A split is refused, and given as the lead, while a listed member has no writer and lacks its ancestors.

**Test.** `TestNoSplitIsTheEarliestWhileAListedMemberLacksItsAncestors`, which fails without the fix. The tester's script passes.

**Cost.** A stale list refuses the bare question. See [the rule](../missing-runs.md).
