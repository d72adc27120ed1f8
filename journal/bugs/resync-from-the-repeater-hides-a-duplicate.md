# A resync from the repeater hid a duplicate

**Found by** a model tester of answers.

**How it showed.** b applied an event twice. a was one concurrent event behind, and loaded b's snapshot. `bisect` agreed.

**Cause.** No match followed the repeat, and such a repeat was held only against lineages in use.

**Fix.** If none of those is a witness, it is held against the other replicas' abandoned lineages.

**Test.** `TestAResyncFromTheRepeaterHidesNoDuplicate`, seen to fail without the fix.
