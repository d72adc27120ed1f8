# The expired split of a reopened room leaves the list

**Found by.** A model tester of the alerts.

**How it showed.** A room's earlier session had split and expired. Its next lasting split left the list at expiry, and its alert ended.

**Cause.** Not traced by itself. It has a load with no provenance, as [another bug](reload-takes-an-expired-drift-off-every-list.md) does.

**Fix.** That bug's fix. The tester's script then passed three times of three, and still showed on 42b27d61.

**Test.** Only that bug's, `TestAnExpiredSplitStaysListedThroughWhatProvesNothing`.

**Cost.** As there.
