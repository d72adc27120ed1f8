# Two decimals that round to one double got `agree`

**Found by.** A model that went through [the documented limits](../documented-limits.md#numbers-of-16-and-17-digits).

**How it showed.** Two replicas held `12345678901234.567` and `12345678901234.566`, and agreed.

**Cause.** The rule rounded a number with a fraction and at most 17 digits to a double, so that two printers of one double agree.

**Fix.** [Only what a printer gives is rounded](../printed-doubles.md), and each run says which rule it has. A first try had no such word, and split a healthy room whose logs were recorded on both sides of the change.

**Test.** `TestADecimalThatNoPrinterGivesStaysExact` and `TestDecimalsThatAnOlderRecorderRoundedAreNoSplit`. With the old rule the pair above is one number.

**Cost.** RapidJSON 1.1.0 beside another printer, and some refusals while old and new records are mixed: see the entry.
