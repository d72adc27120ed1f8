# Once a registry was given up, a skip in any closed log was `undecided`

**Found by** a model tester of the registry's entry on the roll, which had brought it.

**How it showed.** After a `VACUUM FULL` and the seal that the manual asks for, `bisect` refused a skip that it had named. So it did when another tenant's registry was sealed.

**Cause.** The entry is written off like a recorder. Its write-off had no scope, and an old generation's was never accounted for.

**Fix.** A write-off has its recorder's scope, and bears on no other room. A registry that was given up is accounted for once another of the same prefix has been read whole.

**Test.** `TestARegistryThatIsGivenUpLeavesASkipInDoubtOnlyWhereNoOtherIsRead`.

**Cost.** The seal is then the operator's word that the failover lost no row of a server which no node has ever heard. Answers have no note on that, as in v0.6. Two databases that serve one prefix pass for two generations.
