# Two decimals that round to one double get `agree`

Status: a stated limit

**Found by.** A model that went through [the documented limits](../documented-limits.md#numbers-of-16-and-17-digits).

**How it showed.** Two replicas held `12345678901234.567` and `12345678901234.566`, and agreed.

**Cause.** The contract rounds a number with a fraction and at most 17 digits to a double, so that two printers of one double agree.

**Fix.** None was built. For most such pairs the two pasts leave the same records. For this one a narrower rule would do, but stored chains and hashes rest on the present one. A product with such decimals must write them as strings.

**Cost.** None known.

**The ruling.** They are one number by definition. `TestDecimalsThatRoundToOneDoubleAreOneNumber` in `internal/cli` shows equal records, and that `own_hash` tells the two apart.

**The narrower rule, measured.** It would round only a double's shortest form, or its 17 digits. nlohmann/json printed 105 of a million random doubles as neither, such as `767.1950847856521` for `767.195084785652`, and each would split a healthy room. Also rounding whatever is correct to its own number of digits covered those 105. That wasn't built: it changes the contract's rule for numbers, and stored state hashes and older recorders would disagree with new ones on the rest.
