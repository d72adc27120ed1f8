# A Redux event that summed a collection's members got a sound replica blamed

**Found by** a model's review of outside assumptions.

**How it showed.** Two servers added three prices in different orders, and their sums differed in the last digit.

**Cause.** The command tried the members only in sorted and in reverse order, which gave one sum.

**Fix.** The record's [form](../the-form-of-inputs.md) has the members' order, so a sound replica's record is always reproduced. The command also tries all orders of three members, and 24 of more where a decimal changed. An outcome that varies can only confirm a record.

**Test.** "a sum over members that came in other orders blames nobody", which failed without the fix.

**Cost.** About 3 bytes a member in the record. v0.6's records have no order, so with over four members theirs is only sampled.
