# A Node snapshot missed a rejected event that came before its rejected parent

**Found by.** A model that read the code, as a lead.

**How it showed.** The snapshot's cut had only the parent.

**Cause.** Held rejections were gone through once, in the order of their coming.

**Fix.** They are gone through until none is ready.

**Test.** "a snapshot holds a rejected event that came before its rejected parent", which failed without the fix.

**Cost.** None known.
