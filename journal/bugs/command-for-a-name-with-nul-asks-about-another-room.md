# The command for a name with a NUL asked about another room

**Found by.** A model tester of access and of `serve`.

**How it showed.** The shell cut the argument at the NUL, and `diff` said that no key differs.

**Cause.** No argument can hold a NUL, and a name can.

**Fix.** In an argument the bytes C0 80 stand for it. They are no UTF-8, so no name has them. Refusing such names would have lost records that programs save today.

**Test.** `TestASuggestedCommandCanNameARoomWithANUL`. It failed without the fix, and the script now passes.

**Cost.** A path that is UTF-8 but for those two bytes can't be given.
