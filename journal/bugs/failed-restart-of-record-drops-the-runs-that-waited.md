# A failed restart of `record` dropped whole runs, and their room agreed

**Found by** a model tester of suspected faults.

**Cause.** The package forgot a log at its close.

**Fix.** It owes the log a gap and an end until `record` says that its last line is in the spool.

**Test.** "a closed log whose lines died with record has a gap", in integrations/node/test. It fails at eaa506e6.

**Cost.** Two short lines of memory for each such log.
