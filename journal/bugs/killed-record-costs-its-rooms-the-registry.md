# A killed `record` cost its rooms the registry (open in part)

**Found by** the independent check's schedule `registry` (B37).

**How it showed.** A registered `record` that gave its own positions was killed. The next one on its spool gave all the lines again, went further and closed the logs. While any other recorder was silent, the room was refused as `unflushed`.

**Cause.** The first run never closes. `view.holdersAmong` took it for one that a silent recorder may hold, from an earlier session or out of a spool.

**Fix.** A dead recorder stays on the roll until its spool is sent, so the roll rules out the second. For the first, a recorder's sessions share their last eight bytes, and from level 4 the roll says so of each. A run whose session ends otherwise is none of theirs. A first fix had covered only recorders in their first sessions, which a restart of the registry's database now ends.

The schedule then still failed. A server that only its rows tell of was enrolled with no such word, and so was one whose promise a node had only from a peer. A row now says it too, and a node notes it from the first vouch.

**Tests.** `TestNorByOneThatOnlyItsRowsTellOf`, `TestARunThatItsHeirHasOvertakenIsHeldByNoSilentServer`, and `TestAKilledRunIsHeldByNoSilentServerThatHasChangedSessions`, which was expected to fail.

**Cost.** None. A silent recorder of v0.6 that has changed sessions still gets such a room refused.

**Open.** An opening that came out of the spool names no session. `TestOpenBugNorIsOneWhoseOpeningCameOutOfASpool` is expected to fail. Such a run has a row until its spool is sent, so one with no row looks whole. But an heir that places a run anew removes the new one's row at its opening, and heirs of v0.6 always will. So that rule wasn't taken.

The schedule `registry` [can still fail](../independent-check.md#after-the-fixes-for-stalls-and-unnamed-replicas) in a way that fits this.
