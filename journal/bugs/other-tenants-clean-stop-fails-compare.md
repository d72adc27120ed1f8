# One tenant's clean stop made `compare` exit 3 for another's prefix

**Found by** a model tester of the registry's entry on the roll, which had brought it.

**Cause.** A census took every silent registry to hide rooms, whatever the prefix that was asked for.

**Fix.** It passes over the registries and registered recorders whose scope can't meet that prefix.

**Test.** `TestATenantsRegistryLeavesNoRoomUnlistedOutsideItsPrefix`.

**Cost.** A scope is a length and a digest. So one that is longer than the prefix asked for may lie within it, and still counts.
