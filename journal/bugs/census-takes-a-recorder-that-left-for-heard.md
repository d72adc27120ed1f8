# `compare` took a recorder that had just left for one that had vouched

**Found by** `TestPromisesHoldWhileNodesFail`, in one run of two, after the census had brought it.

**Cause.** A census took every live recorder that its muster didn't list to have vouched since. But a muster lists none that
has taken leave. So for ten seconds after the heir of a killed recorder stopped, the open log read as live, and `compare` said
`reproduced` where it must refuse.

**Fix.** A view keeps the time of each vouch, and a census takes only one from after it began.

**Test.** `TestACensusTakesNoVouchFromBeforeItBegan`, seen to fail.

**Cost.** That time is a lower bound, early by up to one look. So a sound recorder may be flushed again in a census's first moments.
