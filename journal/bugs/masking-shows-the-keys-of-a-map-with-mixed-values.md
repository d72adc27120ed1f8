# `--mask-values` shows the keys of a map with mixed values (open)

**Found by** the model that fixed [the same bug for other maps](masking-shows-names-that-are-a-maps-keys.md).

**How it shows.** In `{"alice":"1A","bob":false}` both names are in clear. So are those of a map that has a user called `type` or `op`.

**Cause.** A name shows if its object has values of two kinds or names an operation, which is taken to prove a record. No JSON tells `{"alice":"1A","bob":false}` from `{"seat":"1A","paid":false}`.

**Weighed.** To ask for the same names in two objects proves nothing, since an answer has each value before and after, and on two replicas. To mask every name is the only sound rule, and leaves no paths to read. A list of the names that may show would be a new option.

**Test.** `TestOpenBugMaskingHidesTheKeysOfAMapWithMixedValues` in `internal/debug/serve` is expected to fail.
