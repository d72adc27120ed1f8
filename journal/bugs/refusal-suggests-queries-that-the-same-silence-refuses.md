# A refusal suggests queries that the same silence refuses

**Found by** a model tester of the cluster under load.

**How it showed.** `Next` offered a `bisect` that was refused for the same recorder.

**Cause.** Only a refusal from a roll call knew of the silence.

**Fix.** A silent log counts as a silence when the suggestions are tried.

**Test.** The tester's script, which passes.

**Cost.** None.
