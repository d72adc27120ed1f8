# A wrong reducer hid a content split

**Found by** a model tester of questions and alerts (A42).

**How it showed.** Nothing was listed or posted.

**Cause.** Under that reducer the two payloads had one effect.

**Fix.** Such a room is also examined with no reducer, and those splits are added.

**Test.** `TestAWrongReducerHidesNoContentSplit`

**Cost.** Such rooms are read twice.
