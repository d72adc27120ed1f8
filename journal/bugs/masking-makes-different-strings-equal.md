# Masking made different strings equal

**Found by.** A model tester of access and of `serve`.

**How it showed.** Strings that differ in a lone surrogate got one number, and no changed path.

**Cause.** Package encoding/json turns each into U+FFFD.

**Fix.** `jsondiff.Decode` takes each string from `canon.Text`.

**Test.** `TestAChangeHasItsPathAndAShapeWithNoIndexOrID`. It failed without the fix, and the script now passes.

**Cost.** Decoding by tokens is slower, and still linear.
