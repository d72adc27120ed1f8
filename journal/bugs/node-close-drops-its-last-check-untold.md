# A close left out its last check, and a drifted room agreed

**Found by** a model tester of hosts.

**Cause.** A check that found no room was skipped.

**Fix.** One that can't be made up for is a gap.

**Test.** "a last check that finds no room is a gap", in integrations/node/test. It fails at eaa506e6.

**Cost.** That room is refused.
