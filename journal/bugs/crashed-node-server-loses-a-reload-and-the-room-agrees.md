# A Node server's crash lost a whole run, and its room agreed

**Found by** a model tester of hosts.

**Cause.** The exit only queued a write, and `record` then left the roll.

**Fix.** The exit waits for the backlog. An input that ends without the host's last word leaves the recorder silent; that half has no test of its own.

**Test.** "a server that crashes hands over all that it holds", in integrations/node/test. It fails at eaa506e6.

**Cost.** An exit waits up to 2 s for a stuck `record`.
