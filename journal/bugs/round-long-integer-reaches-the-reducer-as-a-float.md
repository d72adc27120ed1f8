# A round integer from 10^21 up reaches the reducer as `1e+21`, and a healthy replica is blamed and paged for

**Found by.** A model tester of the clients and connectors.

**How it showed.** A balance of 10^21 reached a Python reducer as `1e+21`, a float, and a healthy replica was blamed.

**Cause.** The canonical form gives such a number a double's spelling, and requests carried that form.

**Fix.** A request spells whole numbers out, as it already did below 10^21. The stored form is unchanged.

**Test.** `TestWholeNumbersAreSentInFull` in `reducer/process`. It failed without the fix, and the find's script now passes.

**Cost.** A scan of each value. A float of 10^21 or more now reaches such a reducer as an integer, as smaller whole floats always have: both leave the same record.

**What failed on the way.** Nothing.
