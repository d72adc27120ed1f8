# A reducer that goes by the order of fields got the healthy replica blamed

**Found by** a model tester of outside libraries.

**Cause.** Records sort fields, so the replay's input wasn't the replica's.

**Fix.** A command's replay that differs from the record is tried in up to three other orders, and is unknown if it changes.

**Test.** "a replay that depends on the order of fields names no replica", in integrations/node/test. It fails at eaa506e6.

**Cost.** Up to three more calls for such a replay. A dependence that none of those orders shows is missed.
