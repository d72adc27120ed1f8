# Two logs of one name were woven into one, and a healthy replica was blamed

**Found by** a model tester of hosts.

**Cause.** The recorder didn't know which logs were open.

**Fix.** Opening the second ends the first, whose further events are gaps.

**Test.** "a second log of a name ends the first, whose further events are gaps", in integrations/node/test. It fails at eaa506e6.

**Cost.** The first gets no last check.
