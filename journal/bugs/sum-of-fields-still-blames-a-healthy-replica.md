# A sum over an object's fields got a healthy replica blamed

**Found by** a model tester of the debugger.

**Cause.** The three other orders that were tried rounded as the sorted one did.

**Fix.** A replay that would convict its record is also tried in 8 shuffles, or 1,024 if it differs only by rounding.

**Test.** `TestASumThatAnotherOrderRoundsOtherwiseConvictsNoRecord`, seen to fail without the fix.

**Cost.** That many more calls, where the input has that many orders. This is a sample: a dependence that few orders show is still missed. Taking every unexhausted input for unknown would leave most misapplied events unnamed.
