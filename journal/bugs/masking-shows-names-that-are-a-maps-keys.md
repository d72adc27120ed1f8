# `--mask-values` shows users' names that are a map's keys (open)

**Status:** open

**Found by:** a model tester of pages

**How it shows:** In `seats.alice_smith` the name is in clear, in values and in paths, though it is masked as a payload's value.

**Cause:** A field's name shows if it looks like a programmer's, and no pattern tells that from a user's name.

**What was weighed, and not built:** Masking a name that is also a text in the same answer misses most, since a `diff` has no payload. Masking every field's name leaves no paths to read. A sound fix needs the product to say which objects are maps.

**Test:** `TestOpenBugMaskingHidesNamesThatAreAMapsKeys` in `internal/debug/serve` is expected to fail.
