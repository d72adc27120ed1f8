# A busy room agreed over a spoiled reload

**Found by** a model tester of [a fix that was half done](busy-room-agrees-over-the-check-that-shows-a-drift.md).

**How it showed.** With events in flight, a replica spoiled a key as it reloaded, all checked, and the room agreed.

**Cause.** The restore showed the change, so the check showed none anew.

**Fix.** A restore's change counts too, once a check follows it.

**Test.** `TestNoAgreementOverACheckedReloadThatIsSpoiled`, which failed before. The tester's script passes.
