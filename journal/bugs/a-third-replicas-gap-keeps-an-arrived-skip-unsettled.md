# A third replica's gap kept an arrived skip unsettled

**Found by** a model reader of the code, with no script.

**How it showed.** A healthy room stayed listed as differing.

**Cause.** Any log's gap counted as hiding the split.

**Fix.** A skip that the judge no longer finds is withdrawn once its replica's own whole log applies the event.

**Test.** `TestAThirdReplicasGapKeepsNoArrivedSkipUnsettled`

**Cost.** None.
