# After one nested event, a room was refused for good

**Found by** a model tester of plain use.

**Cause.** The log forgot its cut.

**Fix.** The cut is known again once the outer event ends.

**Test.** "a log knows its cut again once its holes are filled, or a nested event has ended", in integrations/node/test. It fails at eaa506e6.

**Cost.** An event that never ends still needs a restore with a cut.
