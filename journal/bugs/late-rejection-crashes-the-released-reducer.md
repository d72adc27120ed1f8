# A late rejection crashed a reducer on the released package

**Found by.** A model tester of the fixes to the packages.

**How it showed.** `bisect` exited 2.

**Cause.** A regression: the reducer was given the payload with the values that were read around it.

**Fix.** A request has the event's own payload, and those values as `read`.

**Test.** `TestALateRejectionsRequestHasTheEventsOwnPayload`.

**Cost.** None.
