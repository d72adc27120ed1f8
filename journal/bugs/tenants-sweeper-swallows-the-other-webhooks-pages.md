# A tenant's sweeper swallowed on-call's pages

**Found by** a model tester of access and tenants (A11).

**How it showed.** Of 20 splits, each webhook got only some.

**Cause.** All prefixes shared one ledger of a room.

**Fix.** Each prefix has its own. Until it has, it starts from one that an earlier release shared.

**Test.** `TestSweepersOfOverlappingPrefixesEachListAndPost`, `TestAPrefixTakesOverTheLedgerThatAllShared`

**Cost.** Where prefixes overlap, a tenant may be paged once more at the upgrade.
