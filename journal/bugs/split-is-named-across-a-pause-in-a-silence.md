# A split is named across a pause that hides an earlier one

**Found by** the model that made silences refuse answers.

**How it showed.** A replica closes, goes wrong during a stay on a server that is cut off, and comes back from its old snapshot. `bisect` named a later split, and the earlier one only once the stay was sent.

**Cause.** A pause cast no doubt on a later split unless something pointed to a run in it. A stay whose state is thrown away leaves the records of an ordinary reload.

**Fix.** Every pause since a recorder's last vouch refuses a split whose event that log lacked there. So does the place before a joiner's first run. The split is the lead, with a `--since` that proves it if it follows all those pauses. Only a room's first snapshots still let a split stand.

**Test.** `TestASplitIsNotNamedAcrossAPauseThatMayHoldAnUnheardRun`, seen to fail without the fix. The fault simulation now also throws away short stays.

**Cost.** Where a tenth of the servers are always sick and rooms reload each minute, [four in ten pages without hashes](../missing-runs.md#with-every-pause) are refused. Pages with two hashes, listings and posts are unchanged. An earlier try was dropped for that cost. It is kept now, since a wrong answer outranks a refusal that gives the lead.
