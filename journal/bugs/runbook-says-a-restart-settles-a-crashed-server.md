# The runbook says that a restart settles a crashed server

**Found by** a model tester who followed the manual.

**How it showed.** A Node server's rooms stayed refused after the restart that the docs advised.

**Cause.** The advice fitted only a Go recorder. Behind `record`, the last lines may never have reached the spool.

**Fix.** The manual, `seal --help` and `status` say that such a server needs a seal.

**Test.** The tester's script, which reads the docs.

**Cost.** None.
