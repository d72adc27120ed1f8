# A healer completed an abandoned removal

**Found by** a model tester of the fixes, on real processes.

**How it showed.** A node whose `remove --lost` had been interrupted came back, and was thrown out at its next long stop.

**Cause.** The healer checked only that it was down at that moment.

**Fix.** No healer completes a change that takes a node out.

**Test.** `TestAHealerGivesUpNoNode`.

**Cost.** Such a change [stopped healing](interrupted-removal-stops-healing.md), until healers could drop it.
