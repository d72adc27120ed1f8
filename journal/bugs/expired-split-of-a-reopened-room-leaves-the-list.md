# The expired split of a reopened room leaves the list

Found by a model tester of the alerts, and kept as a case of [an open bug](reload-takes-an-expired-drift-off-every-list.md).

**How it shows.** A room's earlier session had split and expired, and both replicas loaded one state with no `from`. The next lasting split leaves the list at expiry, and its alert ends.

**Cause.** Not traced by itself. The first fix that was undone for that bug ended this one too, in three runs of three.

**Test.** Only that bug's.
