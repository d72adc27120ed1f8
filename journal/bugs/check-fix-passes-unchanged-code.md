# `--check-fix` said that the fix works, of code that nobody had changed

**Found by.** A model tester, who tried the product as an adopter would.

**How it showed.** One replica ran in another time zone. The reducer named its event as `misapplied`, and then passed as the fix.

**Cause.** A fix had only to give the expected values, which were that very reducer's.

**Fix.** A fault must be reproduced: by `--broken-cmd`, or by the case, where its own reducer had the fault.

**Test.** `TestAFixWorksOnlyAgainstAFaultThatWasReproduced`. The tests that passed an unchanged reducer now give the faulty one too.

**Cost.** Suites that check a `misapplied`, `disputed` or `duplicate` case must add the flag. A fix of a `misapplied` event that gives a third value is still "no fix": nothing tells it from another bug.
