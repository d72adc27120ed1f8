# A number as a key got a healthy replica blamed

**Found by** a model tester of plain use.

**Cause.** The replay kept text keys in a `Map`, where the number found nothing.

**Fix.** It keeps them in an object. A number as a key of a host's `Map` leaves a gap.

**Test.** "a number as a key is a text to an object, and a gap to a Map", in integrations/node/test. It fails at eaa506e6.

**Cost.** Such hosts must use text keys.
