# The expired split of a reopened room leaves the list

Status: fixed, by reasoning

Found by a model tester of the alerts, and kept as a case of [another bug](reload-takes-an-expired-drift-off-every-list.md).

**How it shows.** A room's earlier session had split and expired, and both replicas loaded one state with no `from`. The next lasting split leaves the list at expiry, and its alert ends.

**Cause.** Not traced by itself. That bug's fix ended this one too when it was first tried, in three runs of three. Those runs weren't repeated.

**Test.** Only that bug's.
