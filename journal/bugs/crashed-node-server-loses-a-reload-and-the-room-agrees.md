# A Node server's crash lost a whole run, and its room agreed

**Found by** a model tester of hosts.

**Cause.** The exit only queued a write, and `record` then left the roll.

**Fix.** The exit waits for the backlog. An input that ends without the host's last word leaves the recorder silent. Model testers broke that half twice: the restarted server answered for the old spool, and the kill of an idle server got other rooms refused. Now such a spool leaves an empty file, which later recorders list as unsent (merely not listing it as sent got it written off, and the room still agreed), and the package says on a second socket whether a log's opening waits in it. integrations/node/test/killed.test.ts has both.

**Test.** "a server that crashes hands over all that it holds", in integrations/node/test. It fails at eaa506e6.

**Cost.** An exit waits up to 2 s for a stuck `record`.
