# After an upgrade, closed rooms stayed refused though no old program ran

Status: fixed, and the fix later removed: it concerns only programs older than cfadaba

**Found by** a model tester of the fixes to the nodes.

**How it showed.** A new server started 2 s before the old one on its spool folder stopped. Or an old `status --wait` ran with `cluster.json`. Closed rooms were then `unflushed` until `seal --silent-for`.

**Cause.** [An old recorder stays on the roll](upgrade-agrees-over-a-paused-old-recorder.md) until a successor is known, and only one that started after its last try counted.

**Fix.** One that has sent a spool since then counts too.

**Test.** None is left. The fix and its tests [were removed](../node-split.md#the-knock): stop every recorder older than cfadaba before upgrading its nodes, or upgrade to cfadaba first.

**Cost.** None.

**Residue.** An old debugger or sweeper that keeps trying for a second with a credential that may record leaves the nodes the same handshakes as an old recorder that is then paused. To take both for a debugger brings the false `agree` back, which is worse. A successor that starts first also ends no wait if the old recorder leaves no spool, or stops over a minute later; there was no time for that. The refusal names the `seal --silent-for` that ends it.

**[Rule](../unheard-runs.md).** It concerns only releases before cfadaba.
