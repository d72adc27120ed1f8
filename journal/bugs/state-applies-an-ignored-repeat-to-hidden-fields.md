# `state` applied an ignored repeat to hidden fields

**Found by** a model tester, as a lead.

**How it showed.** A replica ignored a repeat of an event that changes only what its hash leaves out. The whole state that was worked out had the event twice.

**Cause.** Replay kept its own outcome wherever that had the recorded hash.

**Fix.** `state` and `diff` take a repeat that kept the hash as ignored, as `replay` does, [unless a later hash refutes that](state-drops-a-repeat-that-was-applied.md). Had it been applied, that is a change which no record gives. Verdicts replay as before, or a later event would be blamed for such a change.

**Test.** `TestAnIgnoredRepeatLeavesWhatNoHashCovers`, seen to fail without the fix.
