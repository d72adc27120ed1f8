# An instance that is recorded as a text split a healthy room

**Found by.** A model tester of the fixes to the packages.

**How it showed.** A reducer used a getter of an instance whose `toJSON` gives a text or a list, and a healthy replica was named.

**Cause.** Only objects were watched for such looks.

**Fix.** Lists, texts and numbers are watched too.

**Test.** "a replay of an instance is doubted only if it looks for what a class may have", whose new cases failed without the fix.

**Cost.** The reducer's process gets a watched prototype behind those of texts and numbers. An `instanceof` of such an instance can't be seen, so the manual's rule stands there: treat a value and its JSON alike. Doubting every such event would refuse the order splits of any application with such ids.

**Its `valueOf`.** No replay can see that either, but the recorder has the instance. It marks an event `(with conversions)` if that [converts](unconverted-instance-casts-doubt.md) an instance for which `String` or `Number` gives something else than for its JSON, and such a replay can only confirm a record. An id whose text is its JSON isn't marked. "nor does one that lacks the valueOf of an instance that is recorded as a text" failed without the mark.
