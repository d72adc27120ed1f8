# A second fault of a whole state is refused as `reducer`

Status: fixed

**Found by.** A model tester's random rooms, as a lead, and shown by seed 500915 of that rig.

**How it showed.** A replica drifted, healed, and later misapplied an event while another was in flight. The right reducer was refused: "replay can't say why".

**Cause.** With no snapshot after the drift, replay never reached that replica's state again. The other side's stood in for it only where both found one hash at one event.

**Fix.** If nothing else explains a new difference, and the stretch begins with equal hashes, the lost side's records are replayed from the other's state. The first that fails is named, if the reducer reproduces the other side's record of that event.

**Test.** `TestASecondFaultIsNamedFromTheOtherSidesWholeState` in `internal/debug/verdict` fails without the fix.

**Cost.** A replay for each event of such a stretch.

**What failed on the way.** Nothing. Where replay has lost both sides, the refusal stays.
