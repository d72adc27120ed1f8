# A named pair agreed over a source that was lost

**Status: fixed.** It is what [a fix for unsent sources](live-pair-agrees-while-a-resyncs-source-is-unsent.md) left, and repeated at the first try.

**How it showed.** z misapplies an event and overwrites it, and b resyncs from z with no `from`. With z's records, `bisect ROOM a b` names z's event. If they are lost at a seal or in a gap, it agreed.

**Cause.** Only a silent or closed log was suspected of having made a snapshot that has no source.

**Fix.** [The rule for pages](page-passes-over-its-snapshots-maker.md) now holds for named replicas too, and counts seals. It asks only about a lineage that begins later than another, so replicas that all load one stored snapshot after a seal are still answered.

**Test.** `TestANamedPairDoesNotAgreeOverASourceThatIsLost`, seen to fail without the fix.

**Cost.** A `gap` for such a pair until `--since` lies past the load. A `from` avoids it.
