# A rate enlarges a rounding past its bound (open)

**Found by** a model tester of the fixes for [rounded inputs](rounded-input-convicts-a-sound-replica.md). 0d0c8e07 has it too.

**How it shows.** A reducer of exact decimals multiplies the difference of two 16-digit amounts by 16,000, and `record` has no `--exact-decimals`. Of 300 healthy rooms, 35 got `differs` from `compare`, and `rebuild` has other digits than the replicas held. With that flag all are reproduced.

**Cause.** `replay/numbers.go` tries an input's other prints only if the miss is within 1e-12 of the largest input. The rate enlarges the rounding past that.

**Tried.** Nothing: it was found too late to test a fix.

**Test.** `TestOpenBugARoundingThatARateEnlargesConvictsNobody` in `internal/cli`, which is expected to fail.
