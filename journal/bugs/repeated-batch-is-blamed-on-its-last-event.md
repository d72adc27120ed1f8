# A repeated batch was blamed on its last event

**Found by** a model tester of answers.

**How it showed.** Five events were applied twice, and a parent had been late the first time. The last was named.

**Cause.** A duplicate's ancestry fell back on the cut before the repeat, which has the event's descendants.

**Fix.** It goes by a first application on any lineage, or else by the parents that the repeats' own records give.

**Test.** `TestARepeatedBatchRanksByItsFirstEvent`. It fails without the change. The tester's script passes.

**Cost and what is left.** Where no first application is on record, ancestors that no record names can't be ranked.
