# A number as a key got a healthy replica blamed

**Found by** a model tester of plain use.

**Cause.** The replay kept text keys in a `Map`, where the number found nothing.

**Fix.** It keeps them in an object. A number as a key of a host's `Map` is recorded as its text, and leaves a gap only if that `Map` or that event uses the text too.

**Test.** "a number as a key is its text, and a gap to a Map that uses both", in integrations/node/test. It fails at eaa506e6.
