# Two rejected ids still split a healthy room

**Found by.** A model tester of the fixes to the packages.

**How it showed.** An origin's two last events were rejected, and the first id was used again after a load.

**Cause.** The second passed for a descendant that used up the first id.

**Fix.** One that was rejected too doesn't.

**Test.** The case "rejects more" of "an id that is used again after a load with no provenance is no split, ...".

**Cost.** That room is refused.
