# Lasting splits got no alert after a change of format

**Found by** a model tester of questions and alerts (A37).

**How it showed.** Alertmanager heard nothing of a split that a plain webhook had taken.

**Cause.** Only a first post made an alert.

**Fix.** With repeats, every posted split that isn't over has one.

**Test.** `TestALastingSplitThatWasPostedInAnotherFormBecomesAnAlert`

**Cost.** Such splits page once more at the move.
