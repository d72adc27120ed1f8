# Two decimals that round to one double get `agree`

Status: a stated limit

**Found by.** A model that went through [the documented limits](../documented-limits.md#numbers-of-16-and-17-digits).

**How it showed.** Two replicas held `12345678901234.567` and `12345678901234.566`, and agreed.

**Cause.** The contract rounds a number with a fraction and at most 17 digits to a double, so that two printers of one double agree.

**Fix.** None was kept. For most such pairs the two pasts leave the same records. For this one a narrower rule would do, but stored chains and hashes rest on the present one. A product with such decimals must write them as strings.

**Cost.** None known.

**The ruling.** They are one number by definition. `TestDecimalsThatRoundToOneDoubleAreOneNumber` in `internal/cli` shows equal records, and that `own_hash` tells the two apart.

**The narrower rule, measured.** It would round only a double's shortest form, or its 17 digits. nlohmann/json printed 105 of a million random doubles as neither, such as `767.1950847856521` for `767.195084785652`, and each would split a healthy room. Also rounding whatever is correct to its own number of digits covered those 105.

**That rule, built and run.** It names `misapplied` on b for the pair above. But a healthy room whose one log was recorded before the change, and the other after, was then split as `content`. It also breaks the contract's own rule, by which `9007199254740993.0` is rounded. Telling the two rules' records apart takes a new field in each run, and the formats are frozen, so it was dropped.
