# `a:3=HASH` depended on the order of the replicas

**Found by.** A model that read the code.

**How it showed.** With replicas `a` and `a:3`, the last that was named took the hash.

**Cause.** The last name that fitted won.

**Fix.** The longest wins, and `a:03` is the position.

**Test.** `TestAHashGoesToTheLongestNameThatFits`.

**Cost.** A command that `bisect` suggests for position 3 of `a` must be mended so by hand.
