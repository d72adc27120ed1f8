# Replicas whose Sets differed got `agree`

**Found by** a model tester of outside libraries.

**Cause.** `JSON.stringify` changes such values without a word.

**Fix.** One strict encoder leaves a gap, and names the key.

**Test.** "a value that JSON would change leaves a gap, and its key is named", in integrations/node/test. It fails at eaa506e6.

**Cost.** A walk of each value. A `Date` or a class's instance is now a gap too.
