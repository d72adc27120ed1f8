# Idle events made a lasting drift read as healed

**Found by** a model tester of the documented limits.

**How it showed.** Three replicas drifted alike, and the sound one was an event behind. With events that do nothing in between, one drift was `healed: true`.

**Cause.** A lineage counted as mended once it was equal with a third, unless it was level with the sound one. But the third had only come to drift alike.

**Fix.** Equality with a lineage that has itself drifted on the key mends nothing against one in use that still differs.

**Test.** `TestEqualityWithAThirdThatDriftedAlikeHealsNothing`. It fails without the change. The tester's script passes.

**Cost and what is left.** The answer is `null`. Whether a `lasting` split is named beside it [still depends on the padding](echo-of-like-drifts-hangs-on-where-cuts-meet.md).
