# A button led to another refusal

**Found by.** A model tester in a browser.

**How it showed.** After a lead that follows a gap, "the keys that still differ" was refused. So was "only the replicas that are whole", beside a closed log and a frozen recorder.

**Cause.** `diff` needs a cut, which a log lacks after a gap. And a refusal for a gap had called no roll.

**Fix.** The first is offered only where the logs have cuts. The second calls the roll if a silence would refuse it.

**Test.** `TestEveryButtonAnswersAfterALeadThatFollowsAGap`, `TestNoWholeReplicasAreOfferedThatASilenceRefuses`. On a cluster, all links from 120 random rooms met 18 refusals before, and none after.

**Cost.** Such a refusal may wait for a roll call.
