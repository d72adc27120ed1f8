# After 1,001 holes, each later load of a room was a gap

**Found by** a model tester of hosts.

**Cause.** The log dropped a cut that no line could list.

**Fix.** It keeps the cut, and leaves it out only of such a line.

**Test.** "a log knows its cut again once its holes are filled, or a nested event has ended", in integrations/node/test. It fails at eaa506e6.

**Cost.** Memory for up to 100,000 holes. More leave a gap.
