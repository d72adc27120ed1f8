# Two decimals that round to one double get `agree`

Status: a stated limit

**Found by.** A model that went through [the documented limits](../documented-limits.md#numbers-of-16-and-17-digits).

**How it showed.** Two replicas held `12345678901234.567` and `12345678901234.566`, and agreed.

**Cause.** The contract rounds a number with a fraction and at most 17 digits to a double, so that two printers of one double agree.

**Fix.** None was built. For most such pairs the two pasts leave the same records. For this one a narrower rule would do, but stored chains and hashes rest on the present one. A product with such decimals must write them as strings.

**Cost.** None known.

**The ruling.** They are one number by definition. `TestDecimalsThatRoundToOneDoubleAreOneNumber` in `internal/cli` shows equal records, and that `own_hash` tells the two apart.
