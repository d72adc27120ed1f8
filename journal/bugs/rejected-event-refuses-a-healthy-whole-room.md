# A rejected event refused a healthy room of whole states

**Found by** a model tester of the fixes to verdicts.

**Cause.** No state is constructed past a rejection, and that passed for an unknown replay.

**Fix.** Crossing ends are refused only if the replay of one of their records is unknown.

**Test.** `TestAnEventThatAllRejectRefusesNoCrossingEnds`.
