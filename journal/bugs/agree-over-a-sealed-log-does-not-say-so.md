# `agree` over a sealed log said nothing of the seal

**Found by.** A model tester of the project's own known limits.

**How it showed.** It called the lost tail a late message.

**Cause.** A sealed log was taken for a closed one.

**Fix.** Reports name sealed logs, and don't list them as behind. If one lacks events, and was named or fewer than two others remain, the refusal is `gap` from its end on.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a seal", and the case after it. It failed without the fix, and the find's script now passes.

**Cost.** A room of two replicas with one sealed may get no `agree` without `--until`.

**What failed on the way.** A sealed replica was at first taken out of use. The fault simulation then found an `agree` over its expired split, so it stays in use. That simulation's demand for a verdict after a seal was replaced by `checkSeals`, which demands this refusal where it is due.
