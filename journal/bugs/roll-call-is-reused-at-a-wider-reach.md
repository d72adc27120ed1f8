# A roll call was reused at a wider reach

**Found by.** A model that read the code.

**How it showed.** Only in a test of `scope`: a call that covered a room's last opening stood for a later try that needed the present.

**Cause.** The outcome was kept without its reach.

**Fix.** It is kept with it.

**Test.** `TestARollCallSpeaksForNoWiderReach`.

**Cost.** One more call.
