# After 1,001 rejected events every load was a gap

**Found by** a model tester of hosts. A healthy room was refused for good.

**Cause.** A regression: each rejected event was a hole in the cut, which the provenance carried on.

**Fix.** A rejected event is recorded, and joins the cut, [once the replica goes on without it](event-rejected-by-one-build-gets-agree.md).

**Test.** "events that all replicas reject leave no holes in a snapshot" fails without the fix.
